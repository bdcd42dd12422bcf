# Checking the promises from outside

These are the checks of the builds up to cc079a9, whose open points are as of then, [that of the rebuilt core](#the-check-of-the-rebuilt-core), and last [that of a2f9a76](#the-check-of-a2f9a76). [docs/chaos.md](figures-8df9e75.md) has the present results.

The target was no wrong answer in 100 million checked operations and 1,000 faults, at the rush's rate. The checker was
written from the documented interface, apart from the server, and shares no code with it. Up to the third check, figures are from one 32-core machine
that other builds and tests shared (load average 20 to 800), so waits are upper bounds.

## How to check that many operations

Porcupine's search is exponential in the operations that overlap, and a hot register has hundreds in flight.
`go test -bench . ./internal/history`, one core, a counter with two writes of unknown outcome:

| Method | About this many overlap | Operations a second |
|---|---|---|
| Porcupine | 8 | 290,000 |
| Porcupine | 16 | 6,400 |
| Porcupine | 32 | 63 |
| Porcupine | 48 | no verdict in 10 s |
| Replay in version order | 8 | 7,900,000 |
| Replay in version order | 500 | 7,000,000 |

Replies carry versions, which give the order away. That stops working where a register is absent, because every absence
reads as version 0, and where expiry changes it unseen. So hot registers are never deleted and are replayed, while cool ones
admit three clients at a time and go to Porcupine. `TestReplayAgreesWithTheSearch` requires the same verdict from both on
20,000 damaged histories. In a run at 200,000 commands a second, checking took 4% of the load process's CPU; system calls took 35%.

Keeping the record would take 10 GB or more. Instead each register is closed now and then, read once more, checked, and
reduced to its state and the writes that may still land. Global rounds were considered and not built: they need a pause in
which nothing is in flight, which is when faults are least interesting.

Writes without ids weaken a counter's check: one of unknown outcome can explain a doubled one away. Half of the registers
therefore take none.

## Does it catch anything?

The real server passed its first fault run, which proves little. So one line at a time was broken in a copy of it, and run
under storms at 15,000 commands a second, once each:

| Planted in the server | Faults until the run stopped | Caught as |
|---|---|---|
| Reads skip the confirm round | 15 | A node that was cut off answered |
| Accepts are answered before the sync | 63, with `--own-disks` | Two writes made the same version |
| A resent read may see a later write of its connection | 32 | Connection order |
| A write that may have run gets `CLUSTERDOWN` | 32 | A refused attempt took effect |
| Writes without ids are sent again | 64 | Connection order |
| An old disk keeps its vote | **not caught in 95** | |
| The same, with the new `false-majority` fault | 1 | 389 breaches |

The wrong guess was that random overlap would do. An old disk harms nothing unless the nodes that missed its lost writes
form a majority with it, before anyone else has caught it up. That takes four steps in order, so it is now one fault.

## How faults are made

| Need | Choice | Instead of |
|---|---|---|
| Partitions | A proxy that asks the kernel which process dialled | Network namespaces, which need root; or reading the peer handshake, which ties the checker to the server. The proxy cannot lose single packets. |
| Power cut, I/O error, stall, full disk | ext4 on a loop device: shut down without a flush, frozen, or filled | Switches in the server. The loop device has no write cache of its own to lose, so a missing flush command would go unseen. |
| Node clocks | A build with a changed `time.Now` | Time namespaces, which do not move the wall clock, and libfaketime, which Go bypasses |

## Mistakes in the harness

- A node refused to start on a damaged identity file after a power cut. The harness had restored an old disk without syncing it.
- Commands were booked to the phase in which they were sent, so those that a fault hit hardest counted as "no fault".
- The lease check took a release whose reply was lost for an overlap. The simulator, which uses the same checker, found that.
- A node got an empty disk while it was being removed, joined again as a new node, and was then deleted by the run.
- Waiting for `regrid status` between faults took up to a minute. The run now goes on when every slot is whole.

## What it found in the server

No wrong answer. These concerned availability:

| Finding | Before | After the fix |
|---|---|---|
| An owner that could send but not hear resigned, yet other nodes kept waiting for what they had forwarded to it | 909 ms, and errors | 303 ms |
| One full disk of five refused writes for all slots that it owned | 7,385 errors at other nodes | 25, as it hands over |
| A rolling restart gave `TRYAGAIN` on open connections | 131 errors at 30,000/s | 0 at 20,000/s; still 9,025 at about 130,000/s, where connections never fall quiet |
| A clean shutdown sometimes exited with 1 | once in 8 | not seen again |
| A few broken links kept `status` unhealthy | 60 s | the wait is capped at 16 s |

[Overload](overload.md) takes up the first two of the rest and [failover](failover.md) the next two, and the data race is fixed.
The figures are from before that work.

| Finding | Figure |
|---|---|
| Replies take over a second on pipelined connections in an outage. By the code, a new or throttled connection has 16 commands out at a time, and each 16 get a fresh deadline. | 345,169 of 106 million in the long run |
| Overload is refused late, not early | p99 885 ms beside the flood |
| Restart with 1.7 to 1.9 million registers under 90,000 commands a second, against targets of 3 s and 10 s | 8.1 s after a kill and 14.7 s after a reboot, of which 3 to 4 s is loading; 10.1 s from an empty disk |
| Longest wait after a kill, against 50 ms | 60 ms at 30,000 commands a second; 336 ms in that larger run, before the heap used huge pages |
| A build with `-race` shows one data race under storms: `front.Server.Complete` reads requests that it has already handed back | 3,402 reports, and no wrong answer |

Growth was checked at an eighth of the intended size: 12 million updates with UUIDv7 ids and 1.2 million keys made and deleted
in 300 s, with a 20 s retry window and one member down for 160 s. From the first minute on, a node held 278 to 314 MB of memory
and 146 to 165 MB of disk, which fell to 66 MB afterwards. The cluster was healthy 4.1 s after the member was started again.

## A second check

The finished system was checked again, by a reader who wrote neither it nor the checker. On one machine, 160 million commands
under 632 faults had no wrong answer, after 106 million under 1,046 at d4d6c1a (seed 396593462).

A throwaway recorder, not kept in this repository, ran beside the storms and sent what their load leaves out. Scripts, `MULTI`
and `APPEND` added unique tokens in two halves, so that the final value shows order, atomicity and repeats; failing scripts had
to leave nothing. `INCRBY` and `SET NX PX` ran under `ONCE`, ids had to last for the whole window, and `REG.WAIT` was timed against
the write that should wake it. It found no breach in 2.2 million operations, and none of 81,271 waits woke over a second late. It did catch
retries that were given a new id on purpose. Its first try raised false alarms, because two copies of it shared key names.

| Change to a check | As strict as before? |
|---|---|
| b145b82: a grant may follow a release whose reply was lost | Yes. Only an unanswered release of that token, or a delete, excuses it, and the search must still find an order. |
| 356f54a: the simulator abandons reads that pile up | No. In 8,000 seeds of scenes, 124,101 of 781,910 answered reads went unchecked, 44,213 of them through that commit. 77cb1ff checks them, and those seeds pass. |
| d5e0e89: two tests are set up differently | Yes. The "acknowledged" write had got `TRYAGAIN the disk is full`, and the story still catches its planted mistake. |

Of the earlier findings, `reboot-majority` at 20,000 commands a second (seed 542808794) now has no late reply in nine faults.
At 5,000 a second (seed 426335767), three rolling restarts gave no error, and three deaf nodes a longest wait of 354 ms.

## A third check, on separate machines

Another reader again, while relays, paged copies, pacing and a new socket layer went in. The results on the last commit are in
[the figures below](#the-figures-up-to-cc079a9).

| Gap in the checker | Choice | Instead of |
|---|---|---|
| Redis's replies carry no version | Registers that only count up, so that the count is the version and the old checks serve | A second model without versions, which only Porcupine could check, at 32 overlapping commands at most |
| `SCAN` and `export` promise nothing for keys that change | Keys that one client changes between listings, among the other keys' slots | Judging the ordinary keys, most of which change during a listing |
| Only the maker of a fault knows who is cut off | Notes with an end time, so that one read late claims less | "Start" and "stop" notes: a late "stop" would be a false breach |
| Receipts were held to 70% of the window | The whole window, counted from the first attempt, for ids with a known outcome | |

The new traffic has callers of its own, so an old seed keeps its faults and its callers' random streams.

| Planted | Caught as |
|---|---|
| Eleven faults in a test server: half a transaction, a failed script that stays, keys that `SCAN` skips or repeats, a stale export, ... | Each, in `TestPlantedBugsInScriptsAndListingsAreCaught` |
| The real server keeps receipts for 90% of the window | `IDEXPIRED` after 18.7 of 20 s |
| The real server without direct I/O and `fdatasync`; all five machines lose power | 1,730 breaches |

The machines' power cut keeps direct writes, so it cannot show a missing `fdatasync` in the build that ships. One run therefore
used a build that writes through the page cache.

No run had a wrong answer: 202 million commands on separate machines at d4e16c5, and 94 million under 3,608 faults on one machine,
on commits from 05ce317 to 387b553.

| Finding | Figure | Afterwards |
|---|---|---|
| Pacing took a longer path for a queue (seed 5, 78d4520 against 2102099) | With 20 ms between nodes, p50 68 ms against 43. With one slow node, 83 errors at the others against none. | 44 ms and no errors at bf3f63c |
| Two pairs of nodes are cut off from each other, and a fifth sees all | 22,500 errors after 800 ms each, for about 2 s | 1,292 errors and 354 ms at most, with 906a772 |
| A copy displaced a node that had not yet joined (seed 474618389) | | The copy stops |
| One full disk caused errors at other nodes (seed 240120300) | 16,410 | None |

The second set of machines had a median of 35 ms without faults, against 14 on the first. The guess was a regression, but on that
set d4e16c5 gave 31 to 38 ms, and d88fcad 30 to 32.

What the checker missed: the simulator found a takeover that wrote a malformed commit, and no fault run could have, because the
node would set its file aside and be refilled. A run now fails on that.

Its own mistakes:

- The first scan went through all slots in order, and finished once in 71 s. It now takes 16 ranges at a time.
- After a reply that made no sense, the closing read was repeated for ever. The planted half transaction showed that.
- A retired key forgot its latest id, so a lane that had moved on was held to the window.
- A power cut revived a damaged file that the run had deleted without a sync, and the node was blamed (seed 907528344).
- Five machines were emptied one after the other while running, so the new nodes joined the old cluster and `init` waited in vain.

| Change to a check | As strict as before? |
|---|---|
| 7187577: the load generator preloads again after a pass with errors | Not quite. It did so after `TRYAGAIN` and `CLUSTERDOWN` too, which would hide a false refusal that lands late. The stated cause fits the code, but so would such a refusal; fault runs test for that directly. 96d5bf1 repeats a pass only for a try that may yet run. |
| 80cdc06: in the simulator a write may land between the last read and the scan | Yes. A later read must agree with the scan, and the history must still check. |
| c2adcab: the simulator damages another disk only when the header names each running incarnation | Yes. Taking away a trusted copy is a lost disk. |

## A fourth check

An interim check of 511ca00 on separate machines had no wrong answer in 164 million commands, in 2.0 million calls of the Go client, or in
3.2 million commands on 70 nodes with TLS. But it had 395 late replies, 7,951 slow refusals beside an old disk and 3,502 with 70 nodes,
1 to 8 unridden errors a failover, and a p99 of 216 ms with a slow disk. [Timing](timing.md) has the fixes.

Those and the [backlog](backlog.md) changed how commands wait and are sent again, so d057db5 was checked on one machine: 19 runs, with
268 million commands under 4,533 faults, had no wrong answer and no late reply. Nodes built with `-race` showed no race under 126 faults.

A throwaway recorder ran beside some of those runs. Each write appended a token of its own or raised a counter, so the final value tells which
ran, how often and in what order. It noticed a false refusal, a wrong reply, a stale answer and a swap that were planted in each record.

| Load | Seeds | Checked without a breach |
|---|---|---|
| Slow and failing scripts from 3,000 connections, a third of them pipelined | 733919615, 119801655, 44349610 | 10.5 million attempts, of which 4.2 million got `TRYAGAIN`. 924,141 writes were only ever refused, and none ran. |
| UUIDs on two counters, some dated up to 30 s back | 508797462 | 12.3 million attempts, 758 of them refused for indexing |
| The Go client with deadlines from 2 ms, on 5 and 20 nodes | 638948391, 433750054 | 10.9 million operations, with `Update`, `WithID` and `Resolve`; 11,612 leases |
| `export` of 190,000 registers in storms, and `import` into another cluster in storms | 70305402, 943863157 | 71 exports and one import: values, versions, expiry, leases and the margin |
| Values of 20 and 200 KB from 2,000 connections | 653807355 | 690,700 attempts, but **the run failed before its first fault** |

That twentieth run waited a minute in vain for a cluster with no degraded slot. The guess was that the overload starved catch-ups. A traced build
showed members returning within 0.8 s, and the count fell to zero within 60 ms of the load's end. A member that was spared a large value counts as
behind while it is caught up, and with 232 such registers some member always is.

The checker's changes since d88fcad are as strict as before: the counts in brackets are parts of the totals, not taken from them.

### Repeated on a797455

Status now excuses a spared member for 5 s, slots avoid slow disks, and hot slots have heirs. Ten runs, with 204 million commands under
1,856 faults, had no wrong answer and lost no write. Seed 653807355 passes unchanged, with 160 faults and 2.4 million attempts on large values.
Seed 474618389 had 418 replies of 1.1 to 1.2 s, from the first node back after `reboot-all`. **Two runs with fresh seeds failed.**

**Seed 641179748, with large values: `node remove` was half done after two minutes.** A busy owner has at most eight moves under way, and under this
load each took 120 to 490 ms in a traced build. A lone `replace` took 90 s, and 85 s at e3d9529, so the later commits are not the cause.

**Seed 525003867: 59 results from a node that was "cut off".** That was the checker's mistake. The node was deaf from 50.510 s to 50.756 s, and mute from
50.558 s. The 20 results that the report lists were asked for before the second fault and given after the first, so their rounds were real.
`--mode mixed --faults deafen,mute --callers 256 --rate 30000 --duration 100s --seed 1` fails the same way on d057db5. A throwaway checker that wants one
fault to cover the whole command passed both seeds, and noted 52 and 41 results that spanned two.

### Repeated on 45e4bad

Ten runs, with 273 million commands under 2,502 faults, had no wrong answer, lost write or late reply in the ordinary load. Seed 525003867 and the `deafen,mute` run
pass unchanged, and so does 474618389, now without late replies.

**Seed 641179748 failed again**, with 3,294 slots left instead of 7,964. More room for moves (f3b510e) was not the cure. The next guess was the pause between moves,
but a build that shortened it failed too. Traces showed all moves of an owner standing still together, for up to 28 s: their catch-ups wait for room in the peer's
window of 128 KiB. The urgent catch-ups of spared members do not wait, but are charged to that window, which stood at 0.4 to 1.5 MB. In two runs side by side, a throwaway build that charges
only the catch-ups that wait took about 80 s for the `replace`, and no move was seen to last over 0.7 s.

| Change to a check | As strict as before? |
|---|---|
| e3d9529: `status`, on which a run waits, excuses a spared member for 5 s | No, by design: it was 0.5 s. Only a member that was current gets the excuse, a lost link ends it, and it must be reachable and trusted. With the simulator's health check loosened to match, 40,000 seeds pass. |
| e3d9529: the simulator's health check no longer takes a spared member for caught up | Stricter about recovery. But it also decides when another disk may be damaged, so the simulator does not try that in every state that `status` calls healthy. |
| c99f8ac: `runBalancer` counts only decisions that change an owner | Yes for moves. The seventeenth decision dropped the heir of a slot that had never moved, and in the other cases both counts agree. Nothing bounds the changes of heirs under a load that varies. |
| c99f8ac: a new expected order in `TestTableSpreadsSuccessorsAndObeysOwners` | Yes. The input now names an heir, and the whole order is still compared. |
| a797455: `TestNoSurvivorInheritsTwoHotSlots` allows 4 s instead of 3 | Nearly. It adds a second of false rates at each node in turn, and drops the undisturbed case. |
| 5e1a47a: a result is excused if the node was only deaf and then only mute | Yes, but for rounds that the cuts allow. In all orders of up to five cuts, it excuses exactly the commands whose request could leave and whose answer could then arrive. It does not ask whether the link survived. A server whose reads skip the confirm round is caught in the first storm (seeds 1 and 2); left to run, it had 332 breaches and 29 excused results. |
| c423954: `TestAMajorityOnlyInNameRefusesAtOnce` | Stricter: more reads, and the last five within 3 ms. It fails on the code before. |
| 45e4bad: the balancer's tests allow 5 s for heirs instead of 3 or 4 | No, by design: a moved slot has no heir for 3 s. The undisturbed case is back. No test fails on the code before, so none holds a move to fewer revisions. |

## A fourth check, on separate machines

On d057db5, after the work on [timing](timing.md): no wrong answer in 347 million commands. The figures are in
[the tables below](#the-figures-up-to-cc079a9), as they were repeated later. The machines were 2 ms apart where the last were 4, so waits do not compare exactly.
Single failovers are now ridden out, but for ids from slow clocks; flapping links gave 1 unridden error against 1,090. The mixed run noted all its
cuts and pauses this time.

| Finding | Evidence | Cause |
|---|---|---|
| One slow disk still slows everyone | p99 332 ms against 22; 2,560 errors, 180 unridden | The node gave all its slots away after a commit of over 1 s. It began to take them back 2 s later, with commits of 90 to 540 ms: `Stored` clears `stalled`, and `fit` ignores `slow`. The sampled errors were all in three hot slots that the balancer had just moved, it seems to that node. |
| A node without slots refuses slowly | 45,493 slow refusals, many `TRYAGAIN` after 400 ms. With all five files gone, refusals took 800 ms. | By the code it asks the members for each slot, and their word lasts 100 ms. It had only about 33 requests in flight, so the rest aged in the front. Under a light load refusals took 20 ms longer, and none was slow once it had started. |
| Among 70 nodes, a bridge is not ridden out | 508 unridden, for about 3 s | Not found. |
| Among 70 nodes, some refusals take 0.5 s | 779 of 20,813 | By the code, a member that was not needed before counts as in reach for half a second. |
| `regrid status` often exits with 1 under the rush, with no fault | "Catching up, or not trusted yet", in both samples before a first fault | Not looked into. |
| The load exhausts its machine's ports in a long outage | 90% of its CPU in the kernel, while a probe beside it waited 142 ms at most. Capping `TIME_WAIT` took 108,918 slow refusals and 188 late replies to none. | Unpipelined callers dial anew after every third error. The mixed run's 2,951 late replies without packet loss look the same, but it was not run again. |
| After a long outage the load nearly stops for 10 s | Every slot had an owner within about 1 s | Retries run above `--rate`, and callers then sleep the excess off. |

My own mistakes, all in the first run but the last:

- The start script took a zombie for a running node, so three nodes stayed down until the next power cut.
- Copying a disk outlasted its time limit. The node stayed paused for 15 s without a note, which gave 23,261 late replies, and it came back on its own disk, not an old one.
- Steps were a second apart, so cuts were noted a second late, and links flapped in 7 s, not 3. A second run with other seeds made up for those three rows.
- The control without `fdatasync` was stopped before it wrote its report.

### Again on a797455

No wrong answer in 263 million commands: the single faults, the same mixed schedule, a fresh one, and 70 nodes. `TIME_WAIT` was capped on the clients' machines.

- **The slow disk is fixed:** p99 55 ms and no error, against 332 ms and 180 unridden. The node owned nothing while it was slow, and had its slots back 3 s after.
- **The ports were the cause** of the mixed run's late replies without packet loss. With the cap there were none.
- **`regrid status`** exited with 0 before the first fault. It exited with 1 in 8 of 21 samples, each 7 to 15 s after a fault, while slots were changing owners.
- **These machines were slower.** With no fault, d057db5 had a p99 of 40 ms on them (22 before), and a797455 44 ms. Recovery in the mixed run was slower too, and no control separates machines from build there.
- **Still open:** slow refusals at a node whose data file was set aside (202,316), and the bridge among 70 nodes (514 unridden).
- **New:** heirs are rarely at rest under this load. The balancer changed the map 240 times in the single-fault run against 84, and 157 of those changed only heirs. No harm was seen. 2,917 slow refusals have no known cause; the node's own histogram does not show them.

One run was spoilt by my set-up. The machines were emptied and restarted while one old node still ran, so the new nodes learnt the old map and,
rightly, served nothing. Stop all nodes before founding a new cluster at the same addresses.

### Again on 45e4bad

No wrong answer in 248 million commands: the single faults, the same mixed schedule and a fresh one. No run was spoilt or repeated.

- **The slower recovery is not the build's.** As a control, d057db5 served the same schedule on the same machines, with no wrong answer in 64 million commands. Its p99 was 807 ms in the first healing and 647 ms in phase 38, against 803 and 586 for 45e4bad, and 88 and 41 for d057db5 on the first machines. In all it answered 62.0 million commands with 21.5 million errors, against 66.5 and 22.9.
- **The control does not show that 45e4bad is faster.** From phase 8 on, the host took 8 to 53% of one of its servers' CPU. In phases 0 to 6 the two are level: 8.5 and 8.7 million commands, 0.92 and 0.94 million errors. Each ran once.
- **Slow refusals at a node without copies are fewer, not gone:** 20,554 against 52,996 on the same schedule, but 186,751 on the fresh one.
- **New:** two such nodes that reach only each other refuse after up to 800 ms (125,188 times). `onWho` says that a slot is cut off only if it holds the slot, so each goes on waiting for the other.
- **Heirs rest.** The balancer changed the map 99 times in the single-fault run against about 240, and 9 of those changed only heirs, against 157.
- **The slow disk's node kept 944 slots** this time, because its commits fell below a second. There was no error.

## The last repeat, on 568e334

With urgent catch-ups out of the window (491d749), seed 641179748 passes unchanged. Six runs on one machine, with 190 million commands under 1,471 faults,
and two on separate machines, with 126 million, had no wrong answer.

568e334 itself let a node without a copy say that it is cut off. That halved the wait at two such nodes, but their slow refusals only fell from 125,188 to 107,342.
And its review found that the newcomer of a move could then make a third node refuse a slot that had a majority, so it was reverted (2e0aa0b). The revert restores those lines as they were checked at 45e4bad.
After it, the author ran one storm of 36 million commands (seed 86472295) and 60,000 simulator seeds, all without a breach.

## Open at cc079a9

[cut-off.md](cut-off.md) has the later work on refusals, late replies and partial partitions.

| Finding | Evidence |
|---|---|
| `regrid chaos` may fail a correct server when a `split` overlaps a `mute` or `deafen` of one of its victims. | By the code, and not seen: a `split` counts as both ways, but its victims reach each other, and one may own the slot. |
| A node that has just started can answer late. | 418 replies of about 1.1 s on a797455, none on 45e4bad and 367 on 568e334 (seed 474618389), at the first node back from `reboot-all`. Not traced; the ports do open only after the data is loaded. |
| An excused member that already waits its turn for a catch-up is not hurried when the majority comes to need it. So stopping a node of a healthy cluster may hold up slots with large values. | By the code: `recallSpared` takes only those that are still spared. Two kills and two rolling restarts under that overload had waits of at most 672 ms on the ordinary load (seed 2725601). |
| Heirs change every 10 s under a noisy load, and each change is a revision of the map. | Ten equal hot slots for ten minutes, in a model: 19 revisions with rates within 10%, and 59 within 25%, of which one moved owners |
| Fault runs have few large values. | Eight of 64 KiB, and 125 MiB of new ones in `disk-full`. Only the throwaway recorder has overloaded a cluster with them. |
| Pipelines of large values wait over a second for an overloaded owner, by the client's clock. | 383 of 690,700 without faults, up to 1.7 s; 4,309 of 5.0 million with faults, up to 2.9 s; none unpipelined |
| In storms, nodes without a majority do not always refuse at once. | On 45e4bad, 13,505 slow refusals, 11,003 of them by processes that had just started, and 739 under `deafen` and `mute` alone (seed 1). On d057db5 about 1,000 others followed a restart or a pause, and about 350 were at muted or deaf nodes, for up to 0.8 s (seed 508797462, at 139 s); the cause is not known. |
| With wrong clocks a failover is not always ridden out. | 14 `UNKNOWN` in three faults, all on hot registers (seed 264259965) |
| The unridden column counts nodes that have no majority unless they are victims, so it says nothing in storms or `false-majority`. | 174 in two such faults (seed 138313873) |
| `--own-disks` does not notice that a remount returned the same, shut-down file system, and blames the node. | Seed 647553020; `unshare -m` avoids it |
| `regrid chaos` starts at most 20 nodes, and leaves out `import` and all of the Go client that `export` does not use. | Only throwaway recorders and runs on separate machines have checked more under faults. |

## The figures up to cc079a9

With fsync on and five replicas unless stated. **No run had a wrong answer or lost a write.** The promises
about time were not always kept: see the late replies and the errors below.

### On separate machines

On commit 45e4bad unless marked. Five virtual machines ran a node each, and three more the load. Each had 8 AMD EPYC cores, and a round
trip between them took 1 to 3 ms, through tunnels. Their speed varies: with no fault, one build had a p99 of 22 ms on one set of machines
and 62 ms on this one, whose hosts at times took a third of a machine's CPU. Together the clients aimed for 300,000 commands a second, and
reached that between faults. On each of the three:

```sh
sysctl net.ipv4.tcp_max_tw_buckets=4000   # or the load runs short of ports in a long outage
regrid chaos --addr ... --fault-notes notes --rate 100000 --callers 3072 --cold 1340000
```

| Faults | Seeds | Commands checked | Registers read back |
|---|---|--:|--:|
| One at a time, as below; 7 min | 8105-8107 | 116,835,824 | 2,230,705 |
| Mixed; 6 min. 10 power cuts (4 of all machines), 24 partitions or spells of loss and slow disk, 47 kills or pauses, 13 damaged disks | 9205-9207 | 68,270,647 | 2,119,620 |
| Mixed; 6 min. Another schedule, with 10 (4), 25, 51 and 13 of those | 12205-12207 | 62,841,971 | 2,098,814 |
| On commit 568e334: that schedule again | 12205-12207 | 63,176,300 | 2,093,402 |
| On commit 568e334: a third, with 10 (4), 22, 49 and 13 | 13205-13207 | 62,813,246 | 2,112,112 |
| On commit a797455: 70 nodes, 14 a machine. 3 power cuts (1 of all machines), 3 partitions; 2 min, `--rate 20000 --callers 1024 --cold 200000` | 11605-11607 | 8,086,641 | 320,409 |
| On commit d057db5, without `O_DIRECT`: 5 power cuts of all machines; 2 min, `--cold 200000` | 9405-9407 | 29,505,486 | 369,913 |

No answer was wrong, no write was lost, and no node crashed. In the first three runs, nodes without a majority were sent 30 million
commands, and gave no result.

A power cut ended the processes without closing their connections and dropped unsynced writes, and the marker was deleted. It kept
direct writes and had no drive cache to lose, so the last run used a build without `O_DIRECT`. With its `fdatasync` removed too,
one cut left all five data files unreadable. No physical machine was unplugged.

Single faults, at nodes that were not victims. A row lasts until the next fault, and is the worst or the sum of the three clients.
In brackets are the unridden errors whose id a slow clock had dated before the retry window.

| Fault | p99, ms | Longest, ms | Errors | Unridden | Late |
|---|--:|--:|--:|--:|--:|
| None | 52 | 156 | 0 | 0 | 0 |
| One machine loses power | 79 | 489 | 897 | 3 (3) | 0 |
| One is cut off | 65 | 469 | 864 | 0 | 0 |
| Two are cut off | 113 | 590 | 1,196 | 3 (3) | 0 |
| One cannot send | 68 | 379 | 259 | 1 (1) | 0 |
| One cannot receive | 75 | 594 | 678 | 3 (3) | 0 |
| Two cannot reach two others; the fifth reaches all | 132 | 332 | 4,027 | 6 (6) | 0 |
| No side has a majority | 129 | 737 | 1,797,766 | | 0 |
| One is paused | 202 | 504 | 876 | 2 (2) | 0 |
| Three are cut off, then lose power | 305 | 840 | 849,367 | | 0 |
| All lose power | 189 | 795 | 12,340 | | 0 |
| One vanishes without a reset | 121 | 524 | 707 | 4 (4) | 0 |
| Two are cut off; a third returns on an old disk and sees only them | 291 | 860 | 4,797,918 | | 0 |
| One returns on an empty disk | 79 | 422 | 206 | 1 (1) | 0 |
| One disk does 50 operations a second | 76 | 395 | 0 | 0 | 0 |
| All lose 3% of their packets, and repeat or reorder 7% | 247 | 909 | 725 | 0 | 0 |
| One node's links flap four times in 3 s | 138 | 514 | 1,032 | 3 (3) | 0 |

The node with the slow disk gave 71% of its slots away in 4 s. It kept the rest, as its commits then took under a second, and had
all back 3 s after the disk recovered.

Where the promises about time were not kept:

| Run | Count | Circumstance |
|---|---|---|
| Single | 6,243 slow refusals | All but 25 at a process that had just started. |
| Mixed | 924 late, 22,802 slow refusals | While packets were lost, on the way to clients too, or just after. Five commands had no reply after 2 s. |
| Mixed | 5 late | By 10 ms, at a node that was being refilled. |
| Mixed | 98,833 slow refusals | At processes that had just started. |
| Mixed | 207,305 slow refusals | Nearly all at a cut-off node whose data file had been set aside. Most took 0.2 to 0.5 s. |
| Mixed | 125,188 slow refusals | At two such nodes that reached only each other. Only a node with a copy of a slot tells others that it is cut off, so commands waited up to 0.8 s. |
| Mixed | 45,414 slow refusals | At a node whose host took a third of its CPU. They took under 0.5 s. |
| Mixed | 4,057 slow refusals | All but one at one node, in the first seconds in which no side had a majority. They took 0.2 to 0.3 s, but under 131 ms by the node's own measure. |
| Mixed, 568e334 | 1,663 late, 545,523 slow refusals | Much as above. 318 of the late ones came at one client with no fault in force, and probably from a stall of its own. |
| 70 nodes, a797455 | 514 unridden (11) | Two machines could not reach two others. Some slots gave errors after 800 ms for about 5 s. |
| 70 nodes, a797455 | 728 slow refusals, 1 unridden | Other partitions. Most refusals took under 0.5 s. |

### On one machine

The first four runs are of commit 568e334, and the rest of 45e4bad unless marked, on a 32-core AMD EPYC virtual machine that ran two to four of these at a time. Nodes and clients shared
15 cores in the first five runs, and 7 or 8 in the rest.

```sh
regrid chaos --mode mixed --callers 4096 --rate 300000 --cold 200000 --duration 5m --seed 299906655
```

| Run | Seed | Commands checked | Faults | Late | Longest, ms | Slow refusals (just started) |
|---|---|--:|--:|--:|--:|--:|
| As above | 299906655 | 63,852,334 | 256 | 0 | 938 | 0 |
| The same, 3 min | 140123980 | 48,884,761 | 156 | 0 | 950 | 8,683 (7,456) |
| That load without `replace*`, 3 min | 474618389 | 26,030,936 | 288 | 367 | 831 | 4,226 (3,361) |
| The same, 5 min | 66824829 | 50,023,502 | 448 | 0 | 827 | 5,621 (5,616) |
| All faults, 4 min | 525003867 | 46,997,386 | 254 | 0 | 844 | 142 (142) |
| `--mode mixed --faults deafen,mute --callers 256 --rate 30000`, 100 s | 1 | 2,613,378 | 320 | 0 | 807 | 739 (0) |
| `--own-disks --callers 1024 --rate 50000`, 4 min | 569825258 | 9,825,552 | 196 | 0 | 819 | 120 (25) |
| `--nodes 13 --replicas 3 --rate 30000`, 4 min | 308134348 | 6,384,909 | 291 | 0 | 811 | 346 (204) |
| `--tls --callers 1024 --rate 50000`, 4 min, at d057db5 | 322108281 | 10,494,379 | 294 | 0 | 815 | 1,376 (1,376) |
| `--wrong-clocks --callers 1024 --rate 50000`, 4 min, at d057db5 | 264259965 | 11,382,173 | 292 | 0 | 823 | 118 (21) |

The late replies took about 1.1 s, at the first node back after all had been rebooted; *longest* leaves such victims out.
A storm lasts until its `replace` is done, so leave that kind out for more faults a minute.

While 2,000 further connections overloaded the nodes with values of 20 and 200 KB, two storm runs of 568e334 passed (seeds 641179748 and 653807355).
Replacing a node then took 25 to 74 s, and about one of those commands in 1,200 waited over a second, all in pipelines and for up to 2.9 s.

Each fault twice, at a797455, with `--mode alone --rate 30000 --callers 256` and about 20,000 registers: seed 406885351, and for the last three rows
998536257 with `--own-disks` and only the faults that need it. No reply was late and no refusal slow. The faults in this table
had no unridden error, except for one in the recovery from `isolate`.

| Fault | Longest wait at other nodes, ms | Whole again after, ms |
|---|--:|--:|
| `kill` | 28 | 351 |
| `reboot` | 84 | 423 |
| `empty-disk` | 55 | 3,295 |
| `pause` | 182 | 213 |
| `isolate` | 174 | 197 |
| `mute` | 177 | 309 |
| `deafen` | 241 | 204 |
| `flap` | 180 | 80 |
| `slow-node` | 766, with no errors | 192 |
| `kill-all`, `reboot-all` | | 996, 1,041 |
| `rolling-restart` | 25, with no errors | |
| `overload` | 231 (p99 98) | |
| `power-cut` | 60 | 507 |
| `disk-stall` | 38, with no errors | 349 |
| `disk-full` | 71, with no errors | 4,153 |

A failure of one node costs about 6,555 takeovers: its 3,277 slots leave once and come back once.

## The check of the rebuilt core

By a model that wrote none of the code, on 0d89f1e to e02674a. [docs/chaos.md](figures-8df9e75.md) has the last build's runs of `regrid chaos`.
Before those, eight runs with 62 million commands under 945 faults had no wrong answer.

### A second checker

A throwaway recorder and fault driver, which share nothing with `internal/check`, covered what its load leaves out.

| Promise | Check |
|---|---|
| Ids of all three forms run once; reads are fresh; bounds hold | Every increment is repeated or resolved until it is settled, so a counter's replies must be 1 to n, each above all that were seen before it was sent. |
| Lent ids, refusals and a connection's order | Pipelines of appends without ids, half of them conditional and so often without a receipt. The final text must have each token where its reply said, and none that was refused. |
| Leases and expiring locks never end early | Grants that are never released, against the holders' stopwatches |
| `WATCH` | No two transactions read the same number, though the client ignores a failed `WATCH`. |
| Watchers never go back | Subscribers hop between nodes while a key is set and deleted. |
| The packages in `clients/` | One writer a key, with an exact model of its pipelines and transactions: redis-py, ioredis, node-redis and go-redis, plain and cluster |

The faults were kills, pauses from 40 ms, reboots, emptied and vanished files, two old disks that outvote the only current one (copied, renamed or
written in place), clocks wrong by up to a day, former members that return alone, and memory filled until `OOM` and then restarted.
There was no breach in 40 million commands before e02674a, or on it in 15 million on one machine and 4.8 million on separate ones, or in 1.8 million through the packages.
On the later e05d274, 4.3 million more had none, nor had a storm of `regrid chaos` with wrong clocks (seed 472578796; 6.4 million commands, 122 faults).
A server whose lent ids keep no receipt was caught within two faults.

Two more builds looked for what the simulator cannot see. One overwrote each cell of the arena when it was freed, and moved all cells at every sixteenth
chance: 1,620 seeds and a storm of 125 faults passed. One had `-race`, and reported nothing in seven faults.

### What it found

| Finding | How | Fix |
|---|---|---|
| After a restart of all processes, 9,577 slots had no owner after 90 s. They served when asked, but the cluster was never healthy. | The second checker's light load. A member left idle slots to those of better rank while any vacancy was being filled. All had restarted and so counted as behind, none was first, and a trickle of requests kept filling vacancies. The load of `regrid chaos` soon asks for most slots. | A member yields only to better claims, and for 2 s each. The same seed was then whole in 1.8 s. |
| After `regrid recover`, a node could show new watchers the lost value, and poll the owner without rest. | By reading, and then a test. A feed ignored lower versions, and retrying clients can keep one open through an outage. | Only a read that another has overtaken is ignored. |

The reading missed that the marker's mapping, which the keeper shares, held its lock after a kill; its author found that. Afterwards, 31 restarts at once all kept
their trust, one of them beside a stopped keeper. Such a keeper holds the memory until it is continued or killed, but no port or lock.

**Missed: four of five serving within 10 s.** With 13,000 registers on one machine it takes about 6 s, or 11 to 13 s at a load average over 70. With 1.3 million on separate machines it took 13 s
with no load: 3 to load, 5 of grace, and 4.5 for the takeovers. Under load each node took over 500 to 1,000 slots a second.
The limit of 96 campaigns at a time is much of that. Two builds ran side by side on five shared cores each, with 600,000 registers, and swapped cores after two faults:

| `Limits.Campaigns` | From the fourth node's return until every slot served, s |
|---|---|
| 96 | 9.6, 9.7, 15.8, 10.5 |
| 768 | 6.1, 6.1, 11.0, 6.4 |

The higher limit was not kept. The low one is what lets awaited slots go first in an ordinary [failover](failover.md), and neither that nor small machines were measured with it.
The next step is to raise it only while most slots have no owner.

### Two changes to tests

| Change | As strict as before? |
|---|---|
| 04ead60: the simulator's last question is repeated at the same node | Yes. A node that never answers could be missed before, if the second try went elsewhere. With one try, 13 of 1,500 seeds fail, all within 1.2 s of the healing; with the second, none does. Both forms excuse one failure in a cluster that counts as whole, which says nothing of nodes that hold no slot. |
| 4ba3d57: `regrid bench` reuses the lane of a write that was only refused | Safe: every attempt, hedges too, must have got `TRYAGAIN`, so none can run later. Fair: the Go client does so after `CLUSTERDOWN` as well, and the write still counts as failed. It spares the server receipts, so memory in overload does not compare with runs before it. |

### Mistakes in the harness

- The recorder dialled ports that its nodes had yet to open, met another program there, and crashed. It then got a loopback address of its own.
- A driver that was thought to be stopped shared its directories with the next one, which emptied them. The recorder rightly reported lost writes.
- On separate machines, those without power or paused were not noted as frozen, so the count of late replies says little.

## The check of shards, ceilings and the upgrade

By a model that wrote none of the code, on builds up to 99de796. **No answer was wrong and no acknowledged write was lost**, in 162 million commands under 2,273 faults.
It found three other faults, of which one was mended only later. Only the last run on separate machines, and the reproductions of earlier faults, are of 99de796 itself.

### The promises

| Promise | Checked by |
|---|---|
| A saved write survives whatever leaves a majority of disks; empty, old, damaged and copied disks do not count | `regrid chaos`, with its read-back |
| Linearizable registers; a connection's order; true refusals; a cut-off node refuses | The same. A throwaway second recorder added pipelines of up to 256 `APPEND`s or `INCR`s without ids. |
| An id runs once, and a retry or `REG.RESOLVE` reveals the outcome | The same. The recorder added the Go client, with deadlines from 2 ms. |
| Unique versions, bounds, deleted keys, atomic scripts and transactions, `SCAN` and `export` | `regrid chaos` |
| Leases never overlap, tokens rise, nothing expires early, whatever the clocks | The same, up to 0.3 s; the recorder, up to 15 s. None of its grants ended over 1 s late. |
| Watchers start fresh and never go back; `WATCH` guards | The recorder |
| The packages apply a write once and in order, and `UNKNOWN` can be resolved | `test/clients/run.sh`, which passed at 898470c; and an exact model of pipelines through eight Python and JavaScript clients, beside five storms |
| Full memory or disk: growth is refused, deletes go on, a node restarts | The recorder, filling and emptying five small nodes under 17 and 9 kills, pauses and reboots (memory) and 11 (disk), on a draft of 5eb10d6 |
| Users and roles get no more than their rights, and lose a withdrawn one | 543 checks on that draft. One remark: `REG.FLOOR` answers for a key that the user may not read. It tells only of the slot. |
| An upgrade goes node by node, can go back, and finishes under load | `--previous-binary`, and by hand on separate machines |
| Every command is answered within 1 s | Counted as *late*. **Not always kept.** |

### On separate machines

Five virtual machines of 8 cores ran a node each, and three the load and the recorder, with round trips of about 3 ms. Each load was
`regrid chaos --addr ... --fault-notes notes --rate 100000 --callers 3072`. Between faults the first run reached 300,000 commands a second, with a median wait of 30 to 40 ms.

| Commit | Seeds | Faults | Commands checked | Breaches | Late | Errors |
|---|---|---|--:|--:|--:|--:|
| 898470c | 22105-22107 | 12: power loss of one, three and all; partitions; a damaged old copy that sees only two stale nodes; an empty disk. The cluster sharded itself 20 s into the load. | 80,709,933 | 0 | 712 | 5.8 million |
| 99de796 | 22205-22207 | 10: from 8df9e75, with one node going back; power loss of all and of three, and a partition, among mixed releases; `upgrade finish` and `regrid shard` amid power losses and a partition; an old disk | 52,482,511 | 0 | 15,961 | 2.4 million |

*Errors* are refusals and `UNKNOWN` at nodes not noted as victims, mostly while no majority ran. The second run did not note its restarts, or a pause for copying a disk, so its late count says little.
The machines' power loss keeps direct writes and `/dev/shm`. So the markers were deleted by hand, and two of the second run's losses of all machines hit a build without `O_DIRECT`.

### On one machine

Its load average was 40 to 140, so waits say nothing. Runs took about 3 minutes, at 3,000 to 30,000 commands a second, in storms. All but one were sharded from the start or on the way,
as `regrid_shards` or an odd seed showed. *Wide* is a build that leaves the one driver at every chance. None had a breach.

| Commit | `regrid chaos` with | Seed | Checked | Faults | Late | Errors | Finished |
|---|---|--:|--:|--:|--:|--:|---|
| Draft of 5eb10d6 | | 300865491 | 2,164,553 | 128 | 488 | 303,607 | Yes |
| | Wide | 62785681 | 524,565 | 121 | 517 | 76,240 | Yes |
| | `--previous-binary`; not sharded | 607501445 | 2,302,689 | 95 | 0 | 155,535 | No: a removal was still moving slots after 2 min |
| 4ce70da | `--previous-binary`, no removals | 611309400 | 1,824,068 | 193 | 0 | 363,318 | Yes |
| | `--own-disks`, wide, no removals | 698309821 | 1,696,353 | 192 | 18 | 701,452 | Yes |
| | `--wrong-clocks`, no removals | 11005514 | 1,484,509 | 224 | 43 | 428,372 | Yes |
| | `-race`, wide, three nodes | 1115525881 | 51,651 | 32 | 0 | 6,534 | No: not whole in 1 min. No race. |
| 4b37a83 | `--previous-binary` | 54934113 | 3,154,351 | 124 | 0 | 170,180 | Yes |
| | `--tls` | 32805469 | 2,003,271 | 128 | 163 | 299,738 | Yes |
| | `--nodes 3 --replicas 3` | 1517873672 | 3,135,397 | 140 | 0 | 251,344 | Yes |
| | `--nodes 13 --replicas 3` | 771295961 | 2,491,304 | 276 | 0 | 107,449 | Yes |
| | `--wrong-clocks` | 59487030 | 1,068,615 | 32 | 35 | 28,938 | No: the second finding |
| | `--own-disks` | 1246504167 | 1,697,742 | 130 | 206 | 581,146 | No: the third finding |
| | `-race`, wide, three nodes | 520150873 | 16,255 | 64 | 1,028 | 116,068 | No: not whole in 1 min. No race. |
| 898470c | `--own-disks`, wide, no removals | 494282089 | 2,885,418 | 192 | 4 | 704,814 | Yes |
| | `--wrong-clocks` | 195528120 | 2,711,502 | 180 | 0 | 441,600 | Yes |

A run that does not finish reads little or nothing back. An earlier one with `-race` was too slow to found its cluster.

### What it found

| Finding | Cause | Fix |
|---|---|---|
| A full node passed `--max-memory` while it restarted: 175 of 160 MiB alone, and 226 under load. Before shards it took 130 and 141. | The parts in which shards load were as large as commits. | 1bfda64 |
| A refilled node kept its old disk's sign, and the cluster stayed unhealthy, until the load ended. | By reading: 600 ms for two reports in a row, which a busy node gives gently. | 8965b15. That seed was not run again. |
| A disk stalled for 2 s, and its machine then rebooted. Its untouched file counted as changed. With one disk really old and one empty, slots had no owner until the run gave up 2 min later, though three disks were intact. | By reading: a write that outlasts `WriteLease` leaves a change time beyond the stamp. | [The pulse](old-copies.md#a-write-that-outlasts-its-lease) |

In the last, the status asked for `regrid resume`, which freed some slots but not the map's. Whether `node remove --lost` or `recover` gets out was not tried.
One stall of shared storage before a reboot could do the same to several nodes at once.

### Not covered

Physical power loss and drives' caches; more than 13 nodes under storms; TLS, users and wrong clocks on separate machines; rights while nodes fail; the go-redis package in storms;
a change of certificate authority; `import` under faults; and the promises about waits other than the 1 s. The runs with `-race` did too little to show much. No fault was planted to test the second recorder.

One false alarm: a reproduction of `recover` with fixed ports read old values, while its status showed two killed nodes as up. Probably another copy of it shared those ports.
In a network of its own the same build passed three times of three.

### Afterwards

With the pulse, the two seeds that had not finished were run again, in storms of 3 minutes on crowded cores. 1246504167 with `--own-disks` had 189 faults and 972,719 commands, and 59487030 with `--wrong-clocks` had 160 and 1,753,083.
Both finished with no breach. A seed does not fix the timing, so that does not show that the same orders of events came up.

A first try failed through its surroundings. Another program's new mount namespace kept the nodes' file systems mounted, so after a power cut they came back still shut down. Run `--own-disks` under `unshare --mount` on a shared machine.

## The check of a2f9a76

By a model that wrote none of the server, on the last commit of code and with fresh seeds. It had [mended five faults in the clients](client-specification.md#a-second-reading) that day,
so for those lines it is not independent. **No answer was wrong and no acknowledged write was lost**: in 120 million commands on separate machines, 37 million under 1,667 faults on one,
and 20 million of the rush. The promise of an answer within 1 s was not always kept, and [two tests failed](#what-failed) on starved processors.
A rehearsal on the commits of the last hour, with 20 million commands under 2,648 faults, had no breach either.

### Each promise

*Chaos* is `regrid chaos`. *The recorder* is a throwaway that shares nothing with `internal/check`. It ran beside four storms, and drove all eleven kinds of client through the suite's drivers.

| Promise | Checked by | Count | Result |
|---|---|---|---|
| A saved write survives whatever leaves a majority of disks; empty, old, damaged and copied disks do not count | Chaos's read-back, after 43 kinds of fault and after power losses | 8.5 million registers, none unread | Kept |
| Each register is linearizable; a connection's order; true refusals; unique versions; bounds; deleted keys stay gone; atomic scripts and transactions | Chaos | 157 million commands, none undecided | Kept |
| A node without a majority refuses | Chaos | 1.65 million commands at such nodes | Kept |
| An id runs once, and a retry or `REG.RESOLVE` reveals the outcome | Chaos; the recorder | All 6,131 of the recorder's unknown outcomes were resolved. | Kept |
| The Go client and the packages apply a write once and in order | The recorder: pipelines of `APPEND`s with tokens, against the final text, and one counter for all | 372,000 commands, at least 5,284 of each kind in each run | Kept |
| Leases never overlap, tokens rise, nothing expires early | Chaos, also with wrong clocks; the recorder's blocks, with all languages in one line | 492 blocks, of which 10 were told of a loss | Kept |
| A watcher starts fresh, never goes back, and gets the last state | The recorder | 108,000 messages | Kept |
| `WATCH` guards | The recorder: no two transactions read the same number | 3,216 transactions | Kept |
| `SCAN` and `export` list each lasting key once | Chaos | 498 and 111 on one machine | Kept |
| Full memory: growth is refused, deletes go on, nodes restart | Five nodes of 160 MiB, filled and emptied under 19 kills, pauses and reboots (seed 7498907) | 1,246 refusals, 17,587 deletes, 46,599 read back; 119 MiB at most | Kept |
| The same for a full disk | Five file systems of 200 MB, under 22 (seed 10777860) | 166 refusals, 6,147 deletes, 17,668 read back | Kept |
| An upgrade goes node by node, can go back, and finishes under load | `--previous-binary`, and by hand on separate machines | Three runs | Kept |
| Sharding loses nothing | `regrid shard` amid storms; on separate machines the load set it off | Nine and two times | Kept |
| Earlier faults stay mended | Their reproductions, the races five times each | 83 of 84 runs | See below |
| The clients' specification | `test/clients/run.sh` | 36 cases | See below |
| Every command is answered within 1 s | Chaos's *late* | 2,616 on one machine, and 93,532 on separate ones | **Not always kept** |
| A node without a majority refuses at once | Chaos's *slow refusals* | 928 of 322,000 on one machine | **Not always kept** |

The recorder caught a Python package that made a new id for each attempt, by a doubled token and by the counter. In storms a subscriber was up to 7.7 s behind with no error, under a timeout of 3 s.
The promise of 2 s is for leaving one node, and there several failed in turn. It was [traced and mended later](watches.md#how-long-silence-can-last).

### On separate machines

Five virtual machines of 6 cores ran a node each, and three of 7 the load, 3 ms apart. Each load was `regrid chaos --addr ... --fault-notes notes --rate 100000 --callers 3072 --cold 1340000`.
Together they reached 240,000 to 300,000 commands a second between faults, on 2.1 million registers.

| Seeds | Faults | Checked | Breaches | Late | Errors |
|---|---|--:|--:|--:|--:|
| 658435291, 55380415, 762849328 | Sharded by the load before the first fault. Four power losses of one machine, one onto an empty disk. Four of all: one while two were cut off, and one after which only four came back for 27 s. Three partitions and a pause. | 70,181,197 | 0 | 66,535 | 3.7 million |
| 248647715, 575772713, 748567883 | From 8df9e75. Three power losses of one machine and three of all, two of those among mixed releases, with one node going back. A partition. `upgrade finish` amid a power loss, and one of all 5 s after sharding began. | 50,003,077 | 0 | 26,997 | 249,295 |

The machines' power loss keeps direct writes and `/dev/shm`. So markers were deleted at each start, and the new release was built without `O_DIRECT`, but for its last start in each run and the first run's last loss.
Only two-way partitions were noted. Commands that waited for a paused machine or one without power therefore count as late, and those counts say little.

### On one machine

The simulator ran beside these and took over two fifths of the processors. It had idle priority, but the kernel shares processors between sessions before it looks at that. So waits say nothing.
Runs took 2 minutes at 5,000 to 15,000 commands a second, in storms, unless stated. All finished, and none had a breach.

| `regrid chaos` with | Seed | Checked | Faults | Late |
|---|--:|--:|--:|--:|
| `--rate 300000 --callers 4096` on 2 million registers, for 90 s. It reached 175,000. | 22532306 | 12,391,562 | 64 | 634 |
| The same, sharded. It reached 153,000. | 16699637 | 10,175,053 | 64 | 1,700 |
| The recorder; sharded on the way | 11026460 | 722,878 | 96 | 0 |
| The recorder; sharded | 29097841 | 647,926 | 123 | 4 |
| The recorder; `--previous-binary` | 29057224 | 822,611 | 65 | 119 |
| The recorder; `--nodes 9 --replicas 3`, sharded | 20539103 | 497,289 | 181 | 0 |
| `--own-disks` | 25751666 | 640,679 | 125 | 0 |
| `--own-disks`, sharded | 16306271 | 783,837 | 185 | 138 |
| `--own-disks --previous-binary`, sharded on the way | 32264615 | 804,799 | 97 | 0 |
| `--wrong-clocks`, sharded | 31013527 | 544,658 | 122 | 15 |
| `--tls`, sharded | 27278625 | 802,456 | 128 | 0 |
| `--nodes 3 --replicas 3`, sharded on the way | 26081594 | 805,240 | 86 | 0 |
| `--nodes 13` | 6783448 | 464,855 | 128 | 2 |
| `--mode alone` | 29733382 | 1,581,862 | 11 | 0 |
| Six of one storm each at `--rate 50000`, sharded on the way | 10633260, 11267558, 33217912, 5203346, 20756904, 22616036 | 5,442,713 | 192 | 4 |

`regrid bench rush` offered 300,000 a second on 40,000 connections while one node was killed, one frozen, and two killed (seeds 1001580324, 2911101052, 1761405096). Of 19.7 million answers
none was wrong. On those processors it fell seconds behind, and 58 operations of the first run timed out. An earlier storm at the rush's rate, on ef0113c and 20 cores of its own, also had late replies: 644 of 9.9 million, the longest in 1.3 s (seed 19004112).

### What failed

| Test | What happened | Cause |
|---|---|---|
| The reproduction of a stock client in a clean restart | go-redis's pipelines of 500,000 `INCR`s without ids were applied more than once. Those of up to 100,000 were not. | Not the restart. With the restart taken out, on one starved core, it happens on a2f9a76 and on 8df9e75 alike: go-redis sends a slow pipeline again, as the manual warns. With 12 cores to itself and the simulator, the test passed unchanged. |
| `TestStringsAndCounters` in `test/clients/go` | A stock `SET` of 1 MiB got an error. Starved nodes took slots from each other at about that time. | **Not established**, since the test cut the error off; it now prints it. `UNKNOWN` for a write without an id at a deposed owner would fit, and is allowed. 1,600 such writes under pauses gave none, and one on 8df9e75. On 8 other cores the Go part passed. The other languages passed the first time. Later, with six nodes of 80ced39, the test and ten busy loops on one core, 1 of 180 tries failed: the `SET` got `UNKNOWN`, in a subtest of 0.9 s. That fits the node's deadline of 0.8 s, or a takeover, of which there were several. It is the allowed answer for a write without an id. |

### The manual

As a new user would, on a commit of the last 90 minutes: the README's `regrid dev` and `ONCE`, the examples, the recipes' scripts, users and an authority of one's own, and some 80 commands. Flags, limits, links and the names of metrics were compared with the code.
No statement was found false. Users files, password files and exports were also tried in 84 forms in which people save them, and each was read right or refused with its line or cause.

### Not covered

Physical power loss and drives' caches. The packages, TLS, users and wrong clocks on separate machines. 40,000 connections under any faults but kills and freezes. More than 13 nodes under storms. Rights while nodes fail, a change of authority,
`import` under faults, `-race` under storms, how late a lease ends, and the promises about waits other than the two above. No fault was planted for the recorder's checks of leases, watchers and guards. `pip install` with its own build environment, and the containers, were not run.

## A reading of the changes since 80ced39

A model that wrote none of the code read the commits from 80ced39 to fdc2896, but for the subscribers in the client packages. It found no lost data, wrong answer or wrong order, and one outage.

**A delete could stop a slot whose majority was at [the brim](full-disk.md#no-commit-may-lack-room).** A receipt leaves out the version while the value is there, so the delete of a value of two bytes made the state longer.
The owner allowed it, and the members refused it as growth. They now take any state that loses its value and gains no receipt. `TestAMajorityAtItsBrimTakesEveryDeleteThatTheOwnerAllows` fails without that. No one else has read this mend.

**The takeover that allows for full members keeps the rule.** It needs a trusted majority as before, and only adds the naming. The exhaustive search had no full nodes, and now has `--full`, which reaches every line of `allowForFull`.
Six worlds of three members, with copies, old and empty disks, reboots or a move, had 7.8 million states and no fault. One of five members was cut short after 2.4 million. Its full nodes say so, but refuse nothing.

**Two things were worse than before.** The second [has been mended](full-disk.md#deletes-with-ids-at-the-brim). Both were tried in the engine's rig, with three nodes and one slot.

| | Before 80c0c72 | After |
|---|---|---|
| One disk is small and another node dies. Deletes go on with data at this share of that disk: | 42%; a quarter of them at 47%; none at 52% | 37%; all but one at 40%; none at 42% |
| All hold 41% of their room. A delete with an id, of 100 bytes: | works | refused |

One slot is the worst case for the old code, so with spread data the first loss is larger. It is the price of a disk that can always free room. The second needs a level between two that frames already name, and a limit at members beyond the brim.
Bursts of small values onto three small disks stopped short of the brim in the rig, so it takes a larger cluster, in which other slots fill a majority of one slot's members.

**A pass also makes writes wait longer** if one large slot fills the disk. The longest write of `TestDeletesWorkOnAFullDiskAfterAnyNumberOfOverwrites` with one slot took 16 and 21 ms before, and 94 and 115 ms after; spread over all slots it did not grow.
Under the race detector on crowded cores that test failed once with `UNKNOWN`, which fits the deadline of 0.8 s. A second try did not end in the 50 s in which the old code passed twice. It was left as it is.

| Changed test or rule | As strict? |
|---|---|
| `TestAFullDiskTakesTheGrowthOnceItIsNeeded` | **No.** Its successor has the same faults and times on a real store, but the member misses nothing. That a member catches up beyond its brim is no longer true, nor tested. |
| `TestAFullDiskInAMinorityKeepsRoomForTheDeletes` | Stricter: it uses a real store, and compares the disks. |
| Chaos's needless `init` (ec958b4) | Narrower in one case, which was wrong: an `init` that names only empty nodes asks for a new cluster. |
| Chaos's excuse for a new process (903a036), the gate of open writes (dac9803), order over all links (6fe73b9) | Stricter |
| Chaos's last pause (3e6b301), the list of heuristics (3c13704), the moved story of spreading (6fe73b9), the front's tests, the arena's | As strict. Two seeds of `sim/mistakes` were recorded anew, and one write to a closing TLS connection may now fail. |
| The load generator's drafts (a4dd181) | As strict: like the bursts that they replace, they can miss only what another worker learned during one batch. |

## The check of 46f632b

By a model that wrote none of the code, on the last commit of code and with fresh seeds. **No answer was wrong and no acknowledged write was lost**, in 123 million commands:
90 million through power losses on separate machines, 24 million in storms at the rush's rate, and 9 million in other storms.
**[Three faults](#three-faults) were found.** Two are new since 80ced39, and one of those fails a reproduction of an earlier fault.

### Promises and results

*Chaos* is `regrid chaos`. *The filler* is a throwaway that shares nothing with `internal/check`. It fills nodes with pipelined `SET`s on eight connections, reads every key back, and deletes with ids, mostly under kills, pauses and reboots.

| Promise | Checked by | Count | Result |
|---|---|---|---|
| A saved write survives whatever leaves a majority of disks; empty, old, damaged and copied disks do not count | Chaos's read-back | 6.4 million registers, none unread | Kept |
| Each register is linearizable; a connection's order; true refusals; unique versions; bounds; deleted keys stay gone; atomic scripts and transactions | Chaos | 123 million commands, none undecided | Kept |
| An id runs once, and a retry reveals the outcome; leases never overlap; nothing expires early | Chaos, once with wrong clocks | Among those | Kept |
| A node without a majority refuses | Chaos | 639,000 commands at such nodes | Kept |
| `SCAN` and `export` list each lasting key once | Chaos | 770 and 176 | Kept |
| An upgrade goes node by node, can go back, and finishes under load; sharding loses nothing | Chaos; by hand on separate machines | Three runs from 8df9e75; sharded twice under the rush's load | Kept |
| Full memory: growth is refused, deletes go on, nodes restart | The filler: five nodes of 160 MiB, 28 faults (seeds 82165569, 70701099) | 1.65 million refusals, 363,000 deletes; 149 MiB at most | Kept |
| The same for a full disk | The filler: 21 runs, with disks from 24 MB | 3.8 million deletes with ids, and all went through | Kept, but **reads stopped** in 8 runs |
| Earlier faults stay mended | Their reproductions, the races five times each | 91 of 92 runs | **One failed** |
| The clients' specification, with watchers | `test/clients/run.sh` | One run | Passed |
| Every command is answered within 1 s | Chaos's *late* | 46, all on separate machines | **Not always kept** |
| A node without a majority refuses at once | Chaos's *slow refusals* | 1,302 | Within its limit |

The 46 late replies came in the half minute after one power loss of all machines. The longest that was timed took 1,012 ms at the client. The promise has counted from when the node reads a command since before 80ced39, and that may cover them.
But the run's log of troubles was not kept, so it is not shown, and they count as misses.

Every slow refusal came in a storm, at a process that was under 0.8 s old. That is within what 80ced39 stated: half a second, and 0.6 s more while faults overlap. The manual does not name a new process as a case.

### Three faults

**Parallel bulk loads are refused again.** The reproduction sends a million plain `SET`s from 50 loaders to five nodes on three cores. It failed at its first run, with 16,721 refused.
Other tests shared those cores, so builds were then run in turn on eight separate machines:

| Build | Runs with refusals | Most refused |
|---|--:|--:|
| 80ced39 | 0 of 16 | |
| dac9803 | 0 of 8 | |
| Its child, 998dc62 | 5 of 8 | 84,117 |
| 46f632b | 19 of 50 | 176,147 |
| 46f632b with `mayReturnValue` always true | 1 of 34 | 2 |

So the cause is that 998dc62 lets writes with short replies out at once. Before, a new connection began with 16 requests. The refusals are `TRYAGAIN`, but such a loader does not try again.

**A burst of large values onto full disks stops reads in some slots.** All five disks had the same size, and each connection sent 256 writes at a time. Reads of up to a few hundred keys then got `CLUSTERDOWN` or `TRYAGAIN` for the 25 s that the filler waits.
They worked again once it had deleted the other keys, and nothing was lost. It needs no fault.

| Disks | Values up to | Sharded | Not sharded |
|---|---|--:|--:|
| 24 MB | 60 KB | 5 of 5 runs (seed 25711613 has no faults) | 1 of 2 |
| 100 MB | 60 KB | 1 of 1 | 0 of 1 |
| 280 MB | 60 KB | 0 of 1 | |
| 280 MB | 1 MB | 1 of 1 | 0 of 1 |
| 24 to 300 MB, also of mixed sizes | 8 KB or less | 0 of 3 | 0 of 6 |

80ced39 is worse: in three of three runs of the first kind thousands of keys were unreadable, and deletes stuck too.
The cause was not traced. It fits [a case that had only been argued](full-disk.md#still-open), in which an owner proposes growth that a majority at its brim then refuses. Here the owner's disk was no larger than theirs.

**`regrid init` leaves slots unfounded on tiny disks.** With five disks of 24 MB, 2,303 slots had no copy. Three more clusters with such disks still lacked slots after two minutes. 80ced39 and 8df9e75 found them all.
`engine.Found` writes every header in one step, and `paxos.found` gives up in silence when the step's room is used, which 80c0c72 ties to the disk. Five nodes need between 24 and 32 MB free, and three between 16 and 24.
`regrid recover` founds slots through the same function, which was not tried on a full disk.

### The runs

Five virtual machines of 6 cores ran a node each, and three of 7 the load, with the [commands and builds of the last check](#the-check-of-a2f9a76). They reached 210,000 to 290,000 commands a second between faults, on 2.1 million registers.
This time, machines without power and paused ones were noted, so waits for them do not count as late.

| Seeds | Faults | Checked | Breaches | Late |
|---|---|--:|--:|--:|
| 290379663, 291970235, 953269960 | Three power losses of one machine, one onto an empty disk. Three of all: one while two were cut off, and one after which only four came back for 19 s. Three partitions, a pause, and `regrid shard`. | 54,409,435 | 0 | 46 |
| 801456028, 617029747, 33891109 | From 8df9e75. Two power losses of one machine and one of two. Three of all: two among mixed releases, with one node going back, and one 7 s after sharding. A partition. `upgrade finish` amid a power loss. | 35,778,316 | 0 | 0 |

A partition was noted about 0.8 s after it began, so its first 1.6 s are not judged for slow refusals, and its first errors fall to the fault before it.
For that reason the promise of a failover without errors was not judged. The loss of two machines within a second gave 189 errors that a single failover should not, which the manual allows where faults overlap.

Each storm but the first had a machine of 6 or 7 cores to itself, for about 2 minutes at 10,000 commands a second. An odd seed makes a sharded cluster. None had a breach or a late reply.

| `regrid chaos` with | Seed | Checked | Faults | Slow refusals |
|---|--:|--:|--:|--:|
| `--rate 300000 --callers 4096` on 2 million registers and 31 cores. It reached that rate only between faults. | 28834399 | 23,764,706 | 99 | 0 |
| `--own-disks` | 15178168 | 1,241,819 | 129 | 0 |
| `--own-disks` | 23205681 | 963,782 | 62 | 0 |
| `--own-disks`, with full and stalled disks, kills, power cuts, pauses and isolation only | 17259617 | 1,073,614 | 132 | 440 |
| `--own-disks --previous-binary` | 20540774 | 1,123,961 | 98 | 5 |
| `--previous-binary` | 30962603 | 1,040,060 | 91 | 0 |
| `--wrong-clocks` | 2551839 | 1,154,433 | 132 | 742 |
| `--tls` | 15107246 | 1,076,852 | 99 | 115 |
| `--nodes 7 --replicas 3` | 2174731 | 1,063,923 | 147 | 0 |

### What was read, and what was left out

e11b134, b85b642 and c426f83's changes to the clients, which no one else had read, were read once and showed no fault.

Not covered: physical power loss and drives' caches. Watchers, `WATCH` and the packages under storms, since no recorder ran this time. 40,000 connections, and more than seven nodes under storms.
A full disk of a real size. Full memory and a full disk together. Rights, `import` and `-race` under faults, the containers, the manual's statements, and the promises about waits other than the two above.

### After that check

e8bbf3b mends the three faults, each with a test. Their author ran the reproductions again; **no independent check has been made of that commit**.

| Fault | Mend | Afterwards |
|---|---|---|
| Bulk loads | Only writes with ids leave a new connection at once, since their senders try again. | With eight clusters on one disk, 3 of 12 runs had refusals, 112 at most, and in turn with them 4 of 12 of 80ced39, 44 at most. Before that, 6 of 24, and 51 at most. So the thousands are gone, but **both builds refuse a few on so crowded a disk**, for a cause that was not traced. |
| Unfounded slots | A first header is stored whatever awaits the disk. | Five disks of 24 MB serve all slots. |
| Reads that stop | [Owners share a disk's room](full-disk.md#many-owners-and-one-room). | 0 of 7 runs, against 8 of 12. |

The first mend narrows `TestWritesWithShortRepliesNeedNoRoomForValues` to writes with ids, and a new test requires the opposite of those without. Plain writes behind an outage on a new connection can therefore be late again.
