# At a user's rate, a pipeline deleted items that it failed to read

**Found by** a tester, which was a model. f835d525 and release 7 have it.

**How it showed.** A user with `rate=2000` pipelined pairs of `HGET` and `HDEL` through the Python package. For 4 of 3,000 items the read got `TRYAGAIN`, and the delete ran.

**Cause.** The pair went in one round trip, and nothing tied the delete to the read. The rate refused [both forms of the read](package-read-is-overtaken-at-a-limit.md) and admitted the delete. Overload, a deadline, a failover, or a lost connection at a memory limit could do the same.

**Fix.** [Chained ids](../chained-ids.md): the register runs the delete only if it has the read's receipt. Where those do not work, the delete waits.

**The same mistake elsewhere.** A write that did wait was still sent once its read had been given up: in a `Batch` of the Go client, in the packages when the read's id could not be resolved, and in the next batch of a long pipeline of go-redis without a timeout, or of the JavaScript package. Each now refuses that write.

**Tests.** `test_rates.py` is the tester's script. It failed in 3 of 3 runs with the old package. The cases are `reads-at-a-rate`, `read-lost-at-a-limit`, `read-given-up`, `read-in-another-batch` and `reads-without-chains`. `TestAChainedWriteNeverRunsAlone` has a planted mistake.

A second model checked their long timeouts. With those, the old Python package still fails `test_rates.py` and the first three cases at once, and each assertion is as it was.
