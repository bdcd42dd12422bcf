# An ioredis that gives no name loses its `WATCH`

**This is open**, and there was no time to try a fix. **Found by** a tester, which was a model. After one clean restart, 67 to 89 of 600 `EXEC`s overwrote a confirmed write.

**Cause.** [The fix](ioredis-cluster-exec-loses-its-watch.md) goes by `CLIENT SETINFO`. ioredis 5.7.0 sends none, nor does a later one with `disableClientInfo`.

**Test.** `test/known/bugs/nameless-ioredis-loses-its-watch.sh`.
