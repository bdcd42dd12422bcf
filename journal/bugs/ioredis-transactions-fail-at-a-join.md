# ioredis's transactions fail at a join

**Found by** a tester, which was a model. For about a second they got `EXECABORT`, or too many redirections. f835d525 gave none.

**Cause.** By reading, [the fix](ioredis-cluster-exec-loses-its-watch.md) that sent a transaction to its owner said `MOVED` while nodes still named each other.

**Fix.** ioredis [has one node](nameless-ioredis-loses-its-watch.md), and gets no `MOVED`. The script had no error in 184,293 transactions.

**Test.** `TestIoredisIsShownOnlyTheNodeThatItAsks`.
