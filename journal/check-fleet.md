# A check of takeovers, catch-ups, configure and the finish

By a model that wrote none of the code. Each cluster was real processes on two cores, with a network namespace for each node, and the recorder of [check-core.md](check-core.md). A new workload repeats old ids all through a run.
**No run had a wrong answer or a crash.** A planted repeat under a fresh id was caught 666 times.

## Finds

| Find | |
|---|---|
| [Any `TRYAGAIN` benched a node](bugs/any-refusal-benches-a-node.md) | Mended |
| [Catch-ups never got their assured share](bugs/lulls-starve-catch-ups.md) | Mended in part |
| Status took a node that waited to join for one of an old release | Mended |
| A finish does without two of five nodes, one of them old, and its coordinator dies between the steps. The cut heals, and four nodes serve no slot, since two have shut the others out. Status blamed the network, and `finish` refused. | [Mended](absent-nodes.md#a-finish-that-is-cut-short). The build had a pause of 300 ms between the steps, so that the kill would land. |
| A node whose port was flooded with 400,000 reads a second benched itself. No other client's command failed. | [Mended](bugs/flooded-node-benches-itself.md) |
| Of three saturated nodes on one core, one benched itself in two runs of nine. In those and one more, through most of a refill, one node kept about 13,000 slots, probably since hand-overs wait while a dead member is replaced. | [They no longer do](thaw.md#beside-saturated-owners) |

## The cluster that was not whole

The failure in [replicas.md](replicas.md#checked) came again, with seed 109592348. After an emptied disk and reboots, 13,653 slots waited for `regrid resume`, as the manual says. The run gave that command eight times, and no node logged it.
`regrid chaos` kills a command after 3 s, and `resume` first asks for a status, which inspects every waiting slot. The run's own took 3 to 6 s then. In a like state, a `resume` that was left alone took 6.8 s, and all slots served.
So it has nothing to do with the replicas. A `resume` that the status asks for has since been given a minute, as `TestTheOperatorLetsASlowResumeEnd` checks. Needless commands are still cut short.

## What held

| Run | Commands |
|---|---|
| Six nodes change replicas and window beside cuts, kills, power cuts that drop unsynced writes, and emptied disks; after a growth, two disks are lost at once | 1.09 million |
| Five nodes with two to four workers: starved threads, a narrow link whose relays die, two kills during a return, owners that wake unaware | 1.52 million |
| Two nodes join and leave twice among 23 faults | 0.54 million |
| 18 nodes and 10 faults. At rest, the first write after seven kinds of failure took 17 to 250 ms. | 0.21 million |
| Two upgrades from ed15fc2 among kills, with four steps back, one up to the finish | 1.77 million |
| Six finishes beside an old node that runs behind a cut. It served nothing afterwards. | 2.76 million |

A build whose `MayLink` allows every link passed one such run too, probably since the cut had ended the old links. So these runs say nothing of that rule.

## Tests that had been changed

| Test | Verdict |
|---|---|
| The simulator's lossy owner | Even losses pass on 120 of 120 seeds, and the old random ones on 110. But the new story of random losses ended once the slot had moved. It now has the old one's later checks too. Its time to move is still looser: 3 s on average and 10 at most, where one seed had 2. |
| `upgradeAndGoBack` | By reading, as strict as the new promise allows. It no longer shows a refusal in a cluster that could have changed its map. |
| `TestAFrozenOwnerIsNotSweptInEverySlotThatItLoses`, `TestARebootBesideAThinLinkFailsNoRequest` | By reading, as strict |

## Not tried

Old snapshots across a growth, a growth without the operator's word, more than 18 nodes, TLS, transactions, and the race detector.
