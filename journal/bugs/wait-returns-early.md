# REG.WAIT said "no change" before its time

Row 23. Found by a tester (a model), with `wait-returns-early`.

**How it showed.** `REG.WAIT k 1 12000` gave version 1 after 2 s, when its node got SIGTERM. A caller cannot tell that from twelve seconds without a change.

**Cause.** A wait on a closing connection ended as if its time were up, on purpose. The same held for a withdrawn password, and for a client that closed its sending half.

**Fix.** In all those cases the wait gets `TRYAGAIN`, unless the version has changed.

**Tests.** `TestAWaitThatShutdownEndsDoesNotSayThatItsTimeWasUp` and `TestWithdrawalEndsOnlyTheConnectionsThatLoseSomething` demanded the early answer. They now demand the error, and failed before. The script then passed.

**Cost.** A stock client's wait sees an error in a rolling restart. Our clients retry it.
