# `isUnknown` denied a transaction that had run

**Found by** a tester, which was a model. Spring's pipelines and Redisson's plain batches had the same bug.

**How it showed.** A transaction's second step got `WRONGTYPE`, and its first took effect. Spring and Redisson threw the step's error, and `Outcomes.isUnknown` gave false.

**Cause.** It judged by the error's text, which is the same for a step and for a whole call.

**Fix.** The gates see which it is, and attach a suppressed exception to the error of one command among several. `isUnknown` looks for that, and for Spring's `RedisPipelineException`. The exception's type and text stay as they were. A transaction that is refused whole still gives false.

**Cost.** The failed step's own future can share that exception, and then counts as unknown too. So does a batch all of whose commands were refused one by one.

**Tests.** `failedStep` in `RedissonOutages.java` and `LettuceOutages.java` of `test/clients/java/src` failed with the old jar. The tester's script passes.
