# A redis-py pipeline that raised between two replies spoiled its connection for others

**Found by** a tester, which was a model. After a response callback or a signal's handler had raised in a pipeline, every other thread got `Connection not ready`, and leases were lost.

**Cause.** The connection went back to the pool with replies owed. The pool tried to close it, and the package put that off for the thread that was owed them.

**A first fix failed.** It named the new taker as the reader, as asyncio did. The test happened to use RESP3, and its `INCR` got the abandoned `GET`'s reply: a wrong answer, with the old code too.
There redis-py takes unread data for pushes, and keeps the connection.

**Fix.** A connection that is handed out while replies are owed tells the pool that it is broken, and the pool connects anew. That holds for blocking and asyncio.

**Test.** `test_a_pipeline_that_raises_between_replies_leaves_the_pool_whole`.
