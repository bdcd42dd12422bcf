# An asyncio cluster pipeline called a write refused that had run under the caller's id

**Found by** a tester, which was a model. `ONCE id INCRBY` had run, and was repeated in a pipeline of `redis.asyncio.RedisCluster` that found no connection. It got `TRYAGAIN`, which says that no attempt ever takes effect.

**Cause.** The package made that error itself, alike for every command, and so went round [the rule for the caller's ids](own-id-is-called-refused.md).

**Fix.** Each command's error comes from the code that gives up on any other call.

**Test.** `test_a_pipeline_with_no_connection_leaves_the_callers_id_in_doubt` failed before.

The libraries' own errors had [the same mistake](own-id-gets-a-connection-error.md).
