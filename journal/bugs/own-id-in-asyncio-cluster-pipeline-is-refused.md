# An asyncio cluster pipeline called a write refused that had run under the caller's id

**Found by** a tester, which was a model. `ONCE id INCRBY` had run, and was repeated in a pipeline of `redis.asyncio.RedisCluster` that found no connection. It got `TRYAGAIN`, which says that no attempt ever takes effect.

**Cause.** The package made that error itself, alike for every command, and so went round [the rule for the caller's ids](own-id-is-called-refused.md).

**Fix.** Each command's error comes from the code that gives up on any other call.

**Test.** `test_a_pipeline_with_no_connection_leaves_the_callers_id_in_doubt` failed before.

## What is left

The developer, a model too, looked for the same mistake elsewhere. If redis-py cannot open a connection for such a repeat, it raises its own `ConnectionError`, which has no id. That error is true of this try alone.
By reading, the other libraries do the same. The package sits at the socket, and has not seen the command by then. We tried to let the connection seem to open, so that the command would come. redis-py's own greeting then failed first, with another `ConnectionError`.
What is left to try is to wrap each library's ways to send a command. Until then, a caller that repeats an id must take a failure to connect as it takes `UNKNOWN`.
The test is `test/known/bugs/own-id-gets-a-connection-error.sh`.
