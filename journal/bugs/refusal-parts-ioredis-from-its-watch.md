# A refusal parted ioredis from its `WATCH`

**Found by** a tester, which was a model. f835d525 did not have it.

**How it showed.** With one node of three upgraded, and no fault, 12 of 300 `EXEC`s overwrote a confirmed write.

**Cause.** [An upgraded cluster port](nameless-ioredis-loses-its-watch.md) said `CLUSTERDOWN` to make ioredis read the slots again. An old node gave it the same list, and after that error it repeats each command at a random node.

**A first fix** had the refusal wait for `upgrade finish`. That only moved the fault: for a second tester, 26 of 26 transactions that spanned the finish lost their `WATCH`.

**Fix.** The refusal is gone.

**Test.** `TestIoredisWithAnOldListIsServed`, which inverts a test that passed before. Both testers' scripts failed before, and pass.

**What is left.** A client with release 6's list can lose its `WATCH` after a node's restart, as on that release. The changelog says to restart it.
