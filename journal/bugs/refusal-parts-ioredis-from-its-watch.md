# A refusal parted ioredis from its `WATCH`

**Found by** a tester, which was a model. f835d525 did not have it.

**How it showed.** With one node of three upgraded, and no fault, 12 of 300 `EXEC`s overwrote a confirmed write.

**Cause.** [An upgraded cluster port](nameless-ioredis-loses-its-watch.md) said `CLUSTERDOWN` to make ioredis read the slots again. An old node gave it the same list, and after that error it repeats each command at a random node.

**Fix.** The refusal waits for `upgrade finish`, after which every node gives the list of one.

**Test.** `TestIoredisKeepsAnOldListUntilTheFinish` fails without the fix. The script passes.

**What is left.** Until the finish, a client with release 6's list can lose its `WATCH` after a node's restart, as on that release.
