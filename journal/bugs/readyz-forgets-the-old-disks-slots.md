# `/readyz` forgot the old disk's slots

Found by a tester, which was a model: row 4 of the list of known bugs, with two items of row 59.

## How it showed

Seven nodes, three replicas. An eighth joined and died before it had its share. Three disks were then replaced one at a time, each after the
`/readyz` of the one before, as the manual says. Each new node said 200 within seconds. After the third, 293 slots had no copy, and 56 of 3,000 keys were gone.

## Cause

Readiness looked at the slots that the *map* gives the node, and asked its neighbours on the map's ring. The map is only a wish. It had given 878 of the old
disk's slots to a group with the dead newcomer in it, and a move waits for all its newcomers. Those slots' *headers* still named the old disk, and nobody's probe looked at them.

## Fix

A question of safety goes to the owners, which know the headers.

- A node that has replaced a disk, or whose data file was known to lack something, cannot know which headers count on it. It asks every node. No header may name an
  earlier disk of its name, and every slot must have an owner and a voter to spare.
- Any other node also counts the slots that it holds beyond its share, and also asks the nodes in their headers.

## The same mistake elsewhere

| Where | Finding |
|---|---|
| `Tally.addServing` | It called a slot bare only if some member was unsound, so two of two were "ready" (seen once by the tester, and reproduced). It counted learners, and took the two sets of a move for one. It now counts the voters of each set. |
| `Survey.Drained` | It went by the owners' headers, but by the *proposed* ones. Until a header is chosen, a crash makes the former members count again, yet `node remove` could already say "can be stopped". By reading; a unit test shows it. Reports now say whether any slot is in that state. |
| `Report.Trusted` | It goes by the map, but only ever says no, to spare the others a survey. Left as it is. |
| `Survey.Settled` | It asks where slots are going, which is the map's business. It paces repairs, which move slots by consensus, so a wrong answer loses nothing. See [the hung disk](hung-disk-blocks-remove-and-repair.md) for what it cost. |
| `HearsMajority` | It goes by the map, to decide when a file of format 1 or 2 is raised. A wrong yes ends only the way back to a release that needs a full stop anyway. No data rests on it. Left as it is. |
| Advice | See [the stopped newcomer](stopped-newcomer-replaces-a-sound-disk.md). |

## Not chosen

Asking every node at every start is the simplest rule. But after a power cut 1,000 nodes would each survey 1,000, and one slot without an owner would keep all of them out of a load balancer.

Letting a slot replace a dead member while another newcomer is away would shorten the wait. It is a change to consensus that no safety needs.

## Cost

In the tester's story the first replaced node stays unready until the dead newcomer returns, is removed, or has passed `--repair-after`. Nodes of a cluster that was forced down to
one or two members never become ready, since none may go. With one replica that would be true for ever, so there readiness does not ask it.

## Tests

`TestAnEmptyDiskIsNotReadyWhileASlotCountsOnTheOldOne` (without the fix: "ready, and the old disk is a member of 878 slots") and `TestANodeOfTwoIsNotReadyAndTheOnlyReplicaIs`
in `test/e2e`; `TestOnlyVotersMakeAMajorityToSpare` and `TestANodeIsNotDrainedUntilTheHeadersWithoutItAreChosen` in `cluster/status`. In the tester's script the roll stops at the first node, with all keys.
