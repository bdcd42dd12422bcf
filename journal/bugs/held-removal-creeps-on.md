# A removal that was held back crept on

**Found by** a model that wrote none of the code. Four nodes with three replicas were 73% full, and the removal of one was held back. Under a light load, the others then took its slots a few at a time.
The first sign was a count of held slots that fell by 86 in the seconds before the command gave up.

| A minute after the command | Held slots | The other nodes | Revisions of the map |
|---|--:|--:|--:|
| Before | 9,694 | 79%, and rising | 103 |
| Now | 12,288 | 72% | 2 |

**Cause.** A receiver may always be filled [to the median of the slot's members](../room.md#what-fits), and those were mostly receivers too. Receipts and garbage make each node's use go up and down.
So at every look the emptiest was lifted to the next, and the median rose. Only 100% would have stopped it. The tests' sizes had no noise.

**Fix.** In that median, a member that the plan is filling counts as empty.

| Other options; argued | Trouble |
|---|---|
| The level of the node that gives the slot up | It falls as that one empties, so swapping a node of a full cluster would stop half-way. |
| A margin below the median | Larger noise passes it, and a join to a full cluster could never end. |

In a model of 600 joins and removals, among 3 to 40 nodes that were 50 to 100% full, 55 ended with held slots, before the fix and after it.

**Test.** `TestARemovalThatDoesNotFitDoesNotCreepOn`, and `TestANodeOfAFullClusterCanBeSwappedForANewOne` for what must still move.
