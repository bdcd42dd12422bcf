# A ninth held change let the first one's slots move

Row K43. **Found by** [a check of room](../check-room.md), by a model.

**Cause.** The map holds a slot back by naming an earlier layout, and keeps at most eight of those. A ninth dropped the oldest, whose slots then moved with no regard for room. That could fill a disk.

**Fix.** Two holds become one, whose layout gives each slot the members that it had in either. Holds from before and after a rise of the replicas are kept apart, since the interim layout goes by that.

**A wrong guess** had kept this open: that a merge [needs a new format](restart-releases-a-held-removal.md), as a layout has one group for each node. It has one for each *place on the ring*, and nothing forbids a node two places.
By reading, release 7 accepts such a layout and gives the same members, so this does not wait for the finish. Its steward gives an empty disk only its namesake's first place. The other slots then count as lacking a copy, and are repaired first.

| Also thought of | Why not |
|---|---|
| A higher bound | Among 1,000 nodes each layout takes about 60 KB of a map's 1 MiB. |
| A list of members for each such slot | A new field, which the interim layout, recalls and an empty disk would each have to know. |

| Nodes at first | Map after 8 joins, each released in part | After 100 | Places on the merged ring |
|--:|--:|--:|--:|
| 6 | 8 KB | 148 KB | 205 |
| 100 | 56 KB | 204 KB | 273 |
| 1,000 | 516 KB | 724 KB | 1,036 |

**Left.** A ring has at most 4,096 places. If held slots had more different groups than that, the older hold would end as before.

**Tests.** `TestAnyNumberOfChangesCanBeHeldBack` and `TestSlotsThatHaveYetToGrowAreKnownHoweverManyChangesAreHeldBack` both failed at the ninth change. They replace the known script, which passes.
