# An ioredis `Cluster` forgot its patterns

**Found by** a tester, which was a model. f835d525 passes the script with a stock client.

**How it showed.** A `Cluster` connected anew while the majority was paused. It then heard no more of its prefix, and no error, with the package or without.

**Cause.** Since N16, a prefix is confirmed only once it has been read. In an outage a `Cluster` gives one subscriber after another up, by closing its sending side. When such a connection got its confirmation after all, ioredis took the present one to have the pattern, and restored from that next time.

**Fix.** A node refuses a `PSUBSCRIBE` whose client has hung up with no command behind it. The package, whose sockets answer all that they were given, lets only the present subscriber's restoring succeed.
**Cost:** a program that subscribes and hangs up at once gets an error in place of the confirmation.

**Tests.** `TestAPrefixIsNotConfirmedToAClientThatHasHungUp`, and "a Cluster keeps a pattern that is confirmed after it has closed". Before the fix, each waited until its run was stopped. The script passed 4 of 4 times in each mode.

**A wrong guess.** I first blamed the error that a `PSUBSCRIBE` gets in an outage. ioredis's debug log showed three confirmations at once.

**Left.** A confirmation that crosses the client's close on the wire does the same to a stock client, if its next connection also ends before it is confirmed. `confirmation-crosses-a-clusters-close.sh` shows that with a plain key and a sound node.
No node can mend it: the confirmation has left before the close arrives, and the next connection can be lost without any node's doing.
