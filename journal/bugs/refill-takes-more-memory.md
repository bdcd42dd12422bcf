# A refilled key took more memory than its original

Found by a tester (a model).

**How it showed.** Five equal nodes were 84% full of small keys. One restarted on an empty disk, and stuck at 100% with 536 slots still to copy. Every node then refused new keys.

**Cause.** A copy was accepted under its owner's present ballot, and so had to keep its first ballot beside that: 85 bytes where the original took 69. So did a state that a takeover had fetched, and both stayed so through restarts.

**Options.**

| Option | Why not, or why |
|---|---|
| Drop the later ballot at the sweep, whose floor then speaks for it | A slot is larger until its sweep, so a large hash tag could still not be refilled. Each record would move to a new cell, in one step. |
| A list of ballots in the slot, and an index in the record | The index needs clearing, by a walk. |
| Keep only the first ballot | A register's ballot could then fall, on which the [argument](../../internal/server/paxos/README.md) rests. We found no harm, and no short proof. |
| **Keep the copy under the earliest ballot of its epoch at which the owner had it** | That is its first ballot, or else the epoch's first seq. The owner had no other state from then on, so it is as if the copy had come then. |

**Fix.** `heldSince` in `paxos/copy.go`. A copy from the same epoch then has one ballot. One from an earlier epoch needs only the number of epochs between, which goes into the top 20 bits of the seq.
If either does not fit, the record has the old 12 bytes. Records that earlier releases stored shrink as they are loaded. Nothing is new on disk or on the wire.

**Result.** At 87% full, the refilled node is at 87%. In the rig a copy takes 2% more or less than its original, by how full the index happens to be.

**Tests.** `TestACopyTakesNoMoreMemoryThanItsOriginal` refills each node in turn, and restarts one. `TestALateAcceptDoesNotReplaceACopy` catches the planted mistake of a ballot that is too low.
