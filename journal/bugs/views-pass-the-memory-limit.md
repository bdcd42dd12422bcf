# Views took a node past its memory limit

**Found by** a review of the design, and shown by a tester. Both were models.

**How it showed.** With four views in each of 3,720 slots, data took 221% of its limit, and a process 325 MiB of 256.

**Cause.** Each view could take 64 KiB however full the memory was, with no bound on the sum, and no view had an owner.

**Fix.** All views of a node share one bound: as much as they leave free, or else a 32nd of the limit for data. Each shard can always have its part of that, so with several shards it is under a 16th. Empty views count too.
The asking node tells the owner whose view it is. When room runs out, the user whose views take the most loses some.

**Test.** `TestCutsShareOneBoundAndTheLargestUserGivesWay`. The script passes, at 103% and 225 MiB.

**Cost.** On a full node, one user's exports can end each other's views. After four tries an export reads such a slot with no other beside it. Views that are asked for through a node of release 6 all count as one user's.
