# Two snapshots from a time of two members served after a growth

**Found by** a tester, which was a model, from a gap that [replicas.md](../replicas.md) admitted. It lost data.

**How it showed.** On three nodes, `node remove n3 --force` was cancelled while slots had two members. Both volumes were snapshotted then. `configure --replicas 5` later asked for no word, and 200 keys were rewritten.
After a power cut the two reverted volumes served the old values by themselves. A `resume` from two copied disks gives such a moment too.

**Cause.** A growth needs no word because the third member stops two old disks. The map was asked whether there always was one, and it knows only of disks that are gone for good.

**Fix.** The slot's header keeps the account, since every change of members passes through it. Founders set `AlwaysThree`. A header with fewer voters in either set clears it, and so does any salvage. Nothing sets it again.
A growth ends unasked only if every slot still has it.

| Option | Verdict |
|---|---|
| Note each forced removal and each salvage in the map | The next way to two members would be forgotten again. And a salvage may come while the map's own slot is down. |
| A flag that is set at the second member | It would need another for the time before release 7, and could not be written before the finish. |
| Always ask | A word that is always asked for is typed unread. |
| **A flag that only founders set** | Chosen. Whatever does not know of it leaves it out, and so asks. |

**Cost.** A cluster that an earlier release founded always needs `--no-old-snapshots`, since nothing on its disks tells. The header is no longer: the flag is in its count of members.

**Tests.** `TestAGrowthNeedsAWordIfASlotHasHadTwoMembers` and the search's "two members, then five" each find the wrong answer once the flag is left standing, as planted mistakes.
`TestGrowthAsksForTheOperatorsWordIfASlotMayHaveHadTwoMembers` has a cluster of release 6, and `TestASalvageEndsTheAccountOfVoters` the salvage. The script is asked for the word in both of its modes, and its control grows unasked.
