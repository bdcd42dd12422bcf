# Reads in a failover filled the memory for good

**Found by** a tester, which was a model. Release 7 did not have it.

**How it showed.** Sets of 30,000 short ids filled three nodes to 84%. Each node was paused once while clients asked `SISMEMBER`. The fullest ended at 103 to 109%, and every write got `OOM` from then on.

**Cause.** An owner's first search of a large set makes [an index of its tail](../large-collections.md), which is 70% of such data. It counted as data, had no bound, and stayed when the slot left. I found a second mistake beside it: the index was weighed when its key was opened, so that of a key which had been read only once was not counted at all.

**Fix.** Those indexes are no data. They live in the room that data leaves below the brim, and at the end of each step the least recently used go until they fit. A shard may have all of that room that the others do not use, and always its equal share. At the limit for data, an eighth of the brim is still theirs.

| Also thought of | Why not |
|---|---|
| Drop a slot's indexes when its tenure ends | An owner that reads all its sets would still fill itself. With room to spare, a former owner's index does no harm, and helps when the slot returns. |
| Count the index at every member | No surprises, but sets would take 45% more room than in release 7 for good, and its data might not fit. |
| Put them in the cache of assembled values | That is a 32nd of the memory. An owner with more sets than that would make an index for most reads, though the node was half empty. |

**Cost.** On a node that is nearly full of large sets or hashes, all of them in use, a read may have to make its index again: 40 ns a member by the code's own estimate. Each shard keeps its latest index even without room, which is up to 14 MiB.

**Test.** `TestReadsOfLargeSetsTakeNoRoomFromData`. In the tester's script, 124 sets now make 84% where 102 did, the nodes end at 85 to 87%, and the write works. The tester counted 148 in release 7; I did not trace the rest of that gap.
