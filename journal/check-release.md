# The release's check of every promise

By a model that wrote none of the code, but for the one line named below. It checked **9701a92e**, after a first pass on builds from 3867de30 to 2d16f65b.
The runs marked ‡ had that line's fix too, and only those. Later commits were not checked. **No run lost a write or gave a wrong answer, and no node crashed.**

## Finds

| Find | State |
|---|---|
| After a power cut and `regrid resume`, [thousands of slots stayed down for minutes](bugs/successor-never-resumes.md#the-successor-had-no-permit) | Mended by the tester |
| On saturated cores a node was benched again and again, so `status --wait` failed after 40 and 60 s. All slots served, and none was degraded. | [By design](late-owners.md). It failed two runs, which were not repeated. |
| During a clean stop on saturated cores, two pipelined reads got `TRYAGAIN`, and a write without an id `UNKNOWN`. | Seen in one run, and not traced. The promise of no errors needs CPU to spare. |
| `configure --retry-window` takes 17 s beside a frozen node, probably since three of its steps wait for that one. | Left. It succeeds. |

## Method

The recorders were those of [check-fleet.md](check-fleet.md) and [check-transactions.md](check-transactions.md), with new loads and faults. They are not in the repository.
Each start of a node drew one, two or four cores. A cluster shared four cores with its clients, and often with another cluster.

| Run | Faults | Millions of commands |
|---|---|--:|
| Five nodes, all loads, twice | Kills, pauses, cuts, late nodes, a narrow link, power cuts that drop unsynced writes, and empty, old, hidden and truncated disks | 5.6 |
| Wall clocks wrong by up to a day on a minority | 24, with reboots | 1.0 |
| From ed15fc2 among kills | An empty disk and a power cut while mixed, a node that goes back, the finish, cluster ports | 2.1 |
| 18 nodes on two cores | 8 | 0.04 |
| `regrid chaos` with TLS and disks of its own | 66 | 0.4 |
| Transactions, bound keys, prefixes and two imports | 9 | 0.01 |
| Two nodes miss a write to every slot, and then the power fails | Emptied and reverted disks, `resume`, `recover` | 0.3 |
| `-race`, on three nodes | Kills, pauses, cuts and reboots, drawn for 40 s | 0.02 |
| ‡ Three nodes restart in turn from ed15fc2, go back, and come forward again | A kill and a cut. Its time ran out before the finish. | 5.9 |
| ‡ Two nodes join and leave, and former members return | Kills, cuts, empty disks | 0.5 |
| ‡ Memory filled to a limit of 300 MiB | Kills, pauses, cuts, clean stops | 1.7 |
| ‡ One fault at a time | A clean stop, a kill, a pause, two cuts | 1.4 |
| ‡ The power failure again, eight times; one interrupted finish; large collections | As above | 0.6 |

## What no second party had checked

These counts are of both passes.

**An interrupted finish, 35 times.** Up to two of five nodes were dead or cut off, most of them on ed15fc2. As soon as a node had stored one of the three steps, the coordinator or another was killed, frozen, cut off or emptied, or all lost power.
Most runs had a build that dawdles for up to 200 ms in each step. A node that had shut others out always finished by itself. Otherwise status named those that cannot go back, or the finish had refused to begin. No old node served after a finish, and the map could still be edited.

**Take-backs, 22 times.** A torn transaction had renewed, renamed, deleted or persisted eight leases, bound keys and expiries of an earlier tenure. All came back, none ended early, and none over a second late. Terms that were planted 2.5 s too long were caught.
**This says little about the counting of undos:** a build without it passed too. Probably the member that never got the torn half still knew the clock, and told the others. Only the simulator's story covers that, and expiries of format 5.

**30 changes of the retry window**, between 2 s and 10 minutes, beside minorities that missed them, killed commands, power cuts and hidden old disks. All 25,358 answered repeats within the promised window gave the first reply, and no later one ran again.
A build that keeps receipts for 4 s was caught.

**Hands of sockets.** Up to 40 connections sent at the same moment, in pieces, with half-closes and resets. Each got its own replies. Pinned nodes never had a stray pinned thread when they were stopped, and kept their cores through nine new generations.

Three alarms were the checker's own, and it was corrected. Two blamed a frozen node for not answering. One expected three of five to serve after a power cut.

## Each promise

| Promise | How it was checked |
|---|---|
| Linearizable registers; saved writes survive; compare-and-swap; a connection's order; versions never repeat | Unique appends, counters and versions give one order, which must fit every reply and real time. |
| A node that is cut off refuses; refusals are true | Commands at such nodes; no refused token may be in a final value. |
| Ids run once; a retry or `REG.RESOLVE` reveals the outcome | Every form of id, with races, stale duplicates and deleted keys |
| Bounded adds, scripts that fail, the errors' words | Scenes with fixed answers, amid the faults |
| Leases never overlap; nothing expires early, comes back or ends a second late | Holders' and readers' own clocks. Outside power cuts, the latest end that a read showed was 21 ms late. |
| Transactions, collections, bound keys, whole backups | A replay on Valkey, a search for cycles, and imports into a new cluster |
| Watchers never go back; scans and exports list each key once | Subscribers, prefixes, `REG.WAIT` and scanners, all through the runs |
| Old disks | Two hidden ones, beside a running majority and after a power cut; one beside an emptied one. A majority that lacks writes must refuse. |
| An answer within 1 s | **Not shown.** Of 8.7 million commands in the table's first three rows, 72 took up to 1.43 s by the clients' clocks. The cores had no time to spare. `regrid chaos` had 22, all for lack of CPU. |
| Refusals at once, without a majority | 6,451 from 1.2 s into a cut, the slowest in 125 ms |
| Failovers and rolling restarts show no errors | ‡ At rest, the first write after seven kinds of failure took 12 to 388 ms. Under load one bystander got an error in a pause, and three in the one clean stop. |
| Two of five may be down or badly linked | The other three had to serve every probe, from 3 s after the fault. |
| Upgrade steps 3 to 5, and the way back | As above |

**Not checked:** upgrade steps 1, 2, 6 and 7; the packages; users' rights; waiting lines; prefixes' limits; the limits of sizes; the count of round trips; most clocks wrong, and overdue keys; outages that outlast the retry window;
a real revert of a virtual machine; a deleted data file; changes of the replicas; more than 18 nodes. Full and failing disks, and twins, were left to the faults that `regrid chaos` draws.

## The testers' scripts, and fresh seeds

These were run by a model that wrote some of the code. Of the 186 scripts that have ever shown a bug, 179 passed on 9701a92e, once each, on a machine that was full. So did the Go tests among them. The other seven:

| Script | Outcome |
|---|---|
| `balancing-looks-like-flapping` | The new alert on stopped backups fired on a cluster that never had a schedule. That is mended, and the script passes. |
| `starved-node-keeps-its-slots` | It failed on the full machine, where the nodes were overloaded before the fault. It passed on a quiet one. |
| `refill-slows-the-peak` | **It fails.** Here it was overloaded too. On a machine of its own, one second had a p99 of 34 ms, for 25. |
| `lease-late-without-all-rebooting` | It fails, as [it must](bugs/lease-late-without-all-rebooting.md). |
| `promo-recipe-oversells`, `rollout-takes-the-third-pod` | They read a recipe and a manifest that have been replaced. They pass with the old recipe, and with the chart's output. |
| `failed-write-leaves-a-false-sign` | It cannot make the write fail, nor can it on ed15fc2. |

The first 140,000 seeds from 42,000,000 had [five failures](simulator.md#seeds-of-the-releases-check). Two are mended, and three look like true refusals under overload.

On 6bed15fa, an upgrade from ed15fc2 under the rush, back and finished, had no failure or wrong answer in 24 million. `regrid bench peak` in a fresh clone had no wrong answer either. Its p99 was 1,171 ms, with a generator that was short of CPU.
