# A child that was forked beside a scout could hang for good

**Found by** a tester, which was a model. A program with one thread used blocking redis-py over TLS, and forked while its node was frozen. 5 of 1,041 children never came back from their first command. The scouts brought this, and no release has it.

**Cause.** A scout is a thread that the program does not know of. A fork copied a lock that it held inside OpenSSL.

**Fix.** A fork waits for the scouts that are under way. That also covers the locks of a credential provider and of the resolver.

**Cost.** While a node is frozen, a fork can wait for half a second or more, once in 5 s for each client. An error that a signal's handler raises in that wait is only printed, as in any hook of `os.register_at_fork`.
The wait ends after 5 s, so a provider that hangs for longer with a lock held can still pass that on.

[A rule for all the package's threads](renewer-hangs-a-forked-child.md) has since replaced this wait.

**Test.** `test_a_fork_waits_for_a_scout_that_dials`.
