# redis-py's retry settings sent a write again under a new id

**Found by** a tester, which was a model, by reading. It reproduced: with `retry_on_error=[ResponseError]`, a write that got `UNKNOWN` was sent again, and its caller saw no error. With a `Retry` that supports `RedisError`,
a pipeline that raised after its `INCR` counted three times. That held for pipelines and transactions of `Redis`, and for transactions of `RedisCluster`, blocking and asyncio.

**Cause.** The package relied on redis-py retrying only connection errors, which it never gives while a command is under way. That is only the default.

**Fix.** The `retry` of a connection and of a cluster client is narrowed to connection errors whenever it is read (`_retries.py`). So `set_retry` and later changes are covered too.
Sparing only `UNKNOWN` would not do, since a pipeline raises its first error, and is then sent again whole. ioredis's `reconnectOnError` was handled already.

**Cost.** A refusal is not retried by those settings either. The package has tried for the whole timeout by then.

**Tests.** `test_no_retry_setting_sends_a_write_again`, `test_an_unknown_write_is_not_retried`.
