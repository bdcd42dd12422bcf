# A full-disk test failed under the race detector

Found by CI, once, beside other load. [An earlier reading](../fault-checking.md#a-reading-of-the-changes-since-80ced39) had seen it once too, and left it.

**How it showed.** `TestDeletesWorkOnAFullDiskAfterAnyNumberOfOverwrites/1_slots` got `UNKNOWN` for a write.

**Cause.** With one slot, a write can wait for all data to be written anew. That takes about 0.1 s, and the race detector makes it about ten times as long, which is the node's deadline of 0.8 s. So the test depended on speed.

**Fix.** That case is left out of the run under the race detector. It runs unchanged without it, and the case of many slots runs in both. To retry the write would have excused a real stall.

The tester who checked this change judged it slightly weaker, and showed [the same stall in the shipped binary](pass-over-a-large-tag-fails-writes.md). Since that was mended, the case runs under the race detector again.
