# Two stories failed with sixteen shards

Row K92, [found](../simulator.md#stories-with-other-seeds-and-shards) by a model that ran the stories so. Both were faults of the system, and each story now runs with 1, 4 and 16 shards.

**`TestSmallWritesGoOnBesideACatchUpThatTheMajorityNeeds`: a write got `UNKNOWN`.** A catch-up's window grew by a page for each prompt answer. But an offer is answered before its registers are sent, and the member may want none.
With sixteen shards the first offer was of such a slot. So four pages of 250 ms each were soon on a link without a lane, and the write waited behind them.

It now takes eight prompt answers to earn a page. That makes the mistake rare, and not impossible. To count only the bytes that were sent would be exact, but the listings of nearly equal slots would then never widen a long link's window. That was not built.
**Cost:** on a wide link the window opens an eighth as fast.

**`TestMembersAtTheirBrimTakeTheEndsOfBoundKeys`: a read found no majority.** A shard got a sixteenth of a full disk's allowance in a step, even if the others were idle. On this disk of 90 KB that was one record.
Both members refused the second of two accepts, and their catch-ups then never gained on the owner's collection of expired keys.

Half of the allowance is now kept for the shards in equal parts, and the rest goes to the first that asks. The sum is bounded as before. **Cost:** where all shards step at once, a later one gets half as much.
To pause the collection instead was not built: a full member may need just those deletions in order to catch up.
