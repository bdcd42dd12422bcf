# go-redis could not wait with a short `ReadTimeout`

**Found by** a tester, which was a model (row 40 of the known bugs).

**Cause.** Each step was a `REG.WAIT` of 400 ms, which a timeout of 300 ms took for a dead node.

**Fix.** Waits send only plain reads: see [goredis-waiters-starve-the-holder](goredis-waiters-starve-the-holder.md).

**Test.** `TestWaitOutlastsTheReadTimeout`.
