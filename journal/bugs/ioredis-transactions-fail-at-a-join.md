# ioredis's transactions fail at a join

**This is open**, and there was no time to try a fix. **Found by** a tester, which was a model. For about a second they get `EXECABORT`, or too many redirections. f835d525 gave none.

**Cause.** By reading, [the fix](ioredis-cluster-exec-loses-its-watch.md) that sends a transaction to its owner says `MOVED` while nodes still name each other. That fix stays, since an error is better than a lost update.

**Test.** `test/known/bugs/ioredis-transactions-fail-at-a-join.sh`.
