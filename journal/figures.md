# Which figures to publish

## Release 8

[figures.txt](figures.txt) ends with every run. Release 7 is 8cf0c54d, which has no datagrams and so ran by TCP, in turn, from the same generator. A target counts as met if two of three runs meet it. The peak ran on afacb0d8, and the rest on builds of the hours before.

| Target of issue 56 | | Release 8 | Release 7, or Valkey | |
|---|---|---|---|---|
| The peak with credentials, p99 | 10 ms; no run over 25 | 8.8, 10.0, 6.6; three more had 8.0, 7.7, 6.6 | Endless; 1,171; 664 | **Met**, with at most 0.3% of steal |
| The same by plain TCP | 25 ms | 68, 46, 82 | Endless, 71, 170 | **Missed**, but no worse |
| The rush with credentials, within 10 ms | 700,000 | 714, 654, 654 thousand | | **Missed** |
| | Twice Valkey with TLS | | 7, 11, 8 thousand | Met |
| Longest wait, owner killed | 20 ms | 23, 61, 27 | 4,719; 664; 618 | **Missed** |
| Frozen | 45 ms | 40, 39, 40 | 66, 64, 84 | Met |
| The flood: served | 90% | 114, 100, 136; by TCP 116, 122, 132 | 56, 14, 17; 12, 15, 13 | Met |
| Another user's p99 | 100 ms | 66, 73, 65; by TCP 13, 12, 12 | 1,663 to 5,472 | Met |
| Normal again | 2 s | 2, 2, 2; by TCP 1, 1, 1 | 1 to 2 | Met |
| Three nodes become five | 25 ms | 7.6, 50, 9.6 | Not run | Met |
| A refill | 25 ms | 9 by the issue's script, run once. `refill`: 9.9, 27, 158 | Not run | Met by the script; **missed** by the row |
| `promo` | 8 ms | 5.9, 4.8, 5.0 | 6.7, 22, 46 | Met |
| Spread writes for 150 s | 2 times Valkey | 1.74, 1.18, 1.43 | | **Missed** |
| Transfers | 1.3 times | 1.14, 0.61, 0.92 | | **Missed** |
| 256 KB reads | 1 time | 0.98, 0.81, 1.11 | | **Missed** |
| `rush-2` | No worse | 4.7, 6.2, 3.9 | 9.2, 9.5, 11.4 | Met |
| `noise` | No worse | 8.5, 18.2, 8.4 | 8.6, 8.4, 9.1 | Met |
| One caller, writes a second | No worse | 1,451; 1,312; 1,508 | 1,433; 1,511; 1,448 | Met |
| Idle, % of a core | No worse | 3.5, 2.8, 2.9 | Not printed; f835d525 had 2.6, 2.6, 3.5 | Probably **missed**: see below |

- **The peak has little to spare.** A seventh run, of b18bcfbc on another host, had 14 ms with 2.9% of steal. On a busy host c18009c8 had 85, 362 and 28, with 5, 1 and 3% of steal. Each of these seven runs has one second, that of the freeze, with a p99 of 29 to 49 ms.
- **The generator ends the rush.** In every step that missed 10 ms, its lag was most of the wait. So these runs do not show what the nodes can take. `rush-700-creds`, which starts at the full rate, never caught up.
- **Valkey's rate within 10 ms says little of its capacity.** It carried 100,000 a second at a p99 of 57 to 295 ms. Its 75 servers sync on one disk, and each client has a TLS connection.
- **The refill's worst second is that of the kill**, in all three runs. The issue's script starts to count after it. From there on the rows had 6.3, 5.2 and 7.5. The 158 ms were not traced, nor were `grow`'s 50, which came half a minute after the join.
- **The flood's share passes 100%**, since it is a share of what a closed loop got just before. By TCP that loop itself had timeouts, in both releases.
- **Transfers have a median of 21 to 35 ms and a p99 of 330 to 360.** Not traced. They and the large reads ran for only 3 s.
- **Spread writes are no faster than f835d525's** 1.92, 1.91 and 1.49 million, which met more steal. Those were not run in turn.
- **The first release, 7b7b6a5, cannot be driven by today's generator.** It lacks `CLUSTER ROUTES`, and with fixed routes it refused a quarter of the preload for its ids.
  So each ran its own `regrid bench rush --rate 300000 --registers 2000000 --duration 5s`, in turn, which is TCP for one and datagrams for the other. 7b7b6a5 had a p99 of 173, 176 and 190 ms, at 52 to 53 µs of CPU an operation.
  110cd06a had 5.7, 19 and 3.4, with 6, 12 and 1% of steal, at 37 to 41 µs.
- **An idle node costs a little more.** Side by side on a busy machine, five with no client took 396 and 543 ms in 10 s, against release 7's 364 and 476. The narrower timer slack came after that, and adds about a fifth to their switches.
- The manual dropped the rows that were not measured again. They are in docs/performance.md at 1d3b8e03.

## Release 6

[figures.txt](figures.txt) has every run, in five series. None was repeated or left out. The first two series, on fce5761e and 2d16f65b, came before 985a036e, which ended garbage in runs of writes to one key and a stall of Go's timers, and before two fixes to recovery from a reboot.

- **Worse than ed15fc2:** the rush's p99, by 0.2 to 2.2 ms on two cores and about 0.5 on four, in the two quiet pairs. So is the rush at 750,000, where the generator lagged by 126 and 250 ms, against 4 and 11. Both builds had the same generator, and the cause was not traced.
- **`hot-2m`** has a median of 4 to 6 ms and a p99 of 78 to 204, with no steal. Not traced either.
- **Steal decides a pair.** The held rate was 2.19, 1.74 and 1.25 times Valkey's, and only the middle pair had like steal. A first round of ed15fc2 met up to 47%.
- **`zones` settled nothing.** Its line gave the median of all operations, of which the large reads are a twentieth. It now gives the slowest class's too.
- The flood's share of capacity passes 100%, because the loop that finds the capacity itself had timeouts, and twice refusals.
- Not measured on these builds: collections beside Valkey, TLS, the upgrade, start-up, the flood from many connections, and every row with more than five nodes.

## The page at 54e25663

These figures left the manual, since they were either measured again or are of earlier builds. The rush's table is of a2f9a76, and the upgrade of 367fb78.
"This release" means one of the builds between ed15fc2 and 54e25663.

### A zone goes silent

In `silent`, five nodes of four cores get 450,000 operations a second for 30 s, and two of them are frozen for 10 s. `peak` is the same with one register at 100,000 a second.
These are the worst class's p99 in three runs of each release, in turn. No operation failed.

| Row | This release | Release 5 |
|---|---|---|
| `silent` | 62, 369, 14 | 5,243; 434; 242 |
| `peak` | 20, 17, 35 | 3,899; 987; 745 |

The survivors have about a twentieth of their CPU to spare. Most long waits come in the second of the freeze, and the four after the thaw. On a host that was a tenth slower they fell behind, and the p99 was several seconds.

### The rush

2 million registers, 40,000 connections and 300,000 operations a second, of which 200,000 go to ten registers. Figures are the median (and worst) of three runs of 10 s, with four cores a node unless stated.
No operation failed. The host stole 0.1% of the CPUs at most, and the generator's lag had a p99 of 0.6 ms at most.

| Row | | p50 | p99 | Longest wait | CPU µs an operation |
|---|---|--:|--:|--:|--:|
| `rush-2` | Two cores a node | 1.8 | 3.3 (3.5) | 21 (24) | 24.8 |
| `rush-4` | | 1.6 | 2.8 (2.9) | 10 (12) | 38.0 |
| `fixed-4` | Each client keeps to one node | 2.0 | 3.2 (3.5) | 17 (25) | 37.7 |
| `tls` | With TLS | 1.8 | 3.0 (3.5) | 20 (22) | 40.5 |
| `noise` | A tenth of each core is taken, in bursts of 4 ms | 1.8 | 7.8 (8.0) | 20 (24) | 35.3 |
| `killed` | The busiest node is killed | 1.7 | 3.5 (4.1) | 26 (27) | 36.1 |
| `frozen` | It is frozen | 1.7 | 4.1 (4.6) | 63 (63) | 35.8 |
| `unpipelined` | All are writes to different registers | 1.9 | 4.4 (5.2) | 13 (38) | 37.9 |
| `bulk` | Beside 100 MB/s of 64 KB rewrites | 3.4 | 7.2 (9.5) | 22 (23) | 39.7 |

The tail follows the time that the host steals. Two cores a node leave little headroom for that, so give the rush four on a shared host.

### An upgrade

`upgrade` restarts each node on the new release under that rush, on four cores, takes one back and forward again, and finishes. In one run of 62 s with 1.1% of steal no operation
failed, the p99 was 9.6 and the longest wait 45.

### Spread writes

Adds over 2 million registers in a closed loop, on five nodes of four cores. Each row is one run of 135 to 150 s, which is past the retry window.

| Row | A second | p50, p99 | Steal, % |
|---|--:|--:|--:|
| `spread-held`, on this release | 1,776,000 | 18, 46 | **6.7** |
| `valkey`: [durable Valkey](../docs/testing.md#beside-valkey-and-etcd) 9.1 in 15 shards | 1,205,000 | 48, 109 | 0.3 |

The two did not run in turn. A write took 392 bytes of disk on all nodes together, and the largest node 593 MB of memory.

### Collections

`scripts/compare.sh -c 4 -s regrid,valkey,sharded -w hash-hot,hash-spread,window-hot,window-spread` runs [these workloads](../docs/testing.md) in a closed loop. Each figure is the median of three runs of 3 s, with the worst in brackets.

| Workload | A second | p99 | Durable Valkey | p99 |
|---|--:|--:|--:|--:|
| `HINCRBY` on one hash | 476,000 (393,000) | 3.4 | 161,000 (112,000) | 10 |
| On 500,000 hashes | 1,234,000 (927,000) | 111 | 1,055,000 (696,000) in 15 shards | 138 |
| A script on one sliding window | 83,000 (62,000) | 19 | 39,000 (34,000) | 36 |
| On 100,000 windows | 550,000 (482,000) | 61 | 302,000 (280,000) in 15 shards | 557 |

In `scripts/figures.sh -d 9 promo`, a script admits a million riders into one set. One run at 70,000 a second had a p99 of 6.7. With a node killed at 900,000 riders, the longest wait was 332.
Of 100,000 a second, four runs answered 76,000 to 99,600, with a p99 of 57 to 3,080.

### Many keys

`zones` reads 5,000 keys in one `MGET`, 50 times a second, on five nodes of four cores. In one run of 3 s on this release the median was 9.1.

### Overload

Five nodes of one core are offered four times what they can carry, for 10 s, beside 200 light clients. Each row is one run of this release. All was normal a second later.

| Row | Connections | Answered within 100 ms, a second | Refusals' p99 | Light clients' p99 |
|---|--:|--:|--:|--:|
| `flood-deep` | 120 | 358,000 | 99 | 96 |
| `flood-many` | 10,000 | 183,000 | 256 | 111 |

In `crowd`, 18,000 clients connect at once to a node of one core, and each allows a second for its greeting. All were in after 3.2 to 3.4 s. With TLS that took 7.2 s on four cores and 14.8 on two. On one, 98% were in after 20 s.

### Many nodes

These are single runs of this release, with up to 5% stolen unless stated. No operation failed. `scripts/fleet.sh ROW` runs the first four, whose nodes are in three zones.

| Row | Load | Result |
|---|---|---|
| `grow`: five nodes of three cores become seven | The rush at 330,000 a second | Healthy after 33 s. The worst second had a p99 of 37. |
| `double`: 150 nodes become 300, all sharing the cores | 2,000 writes a second | Healthy after 11 s. The longest wait was 385. |
| `zone`: 100 of those 300 freeze | The same | The longest wait was 274. |
| `reboot`: all 300 are killed, and lose their markers | The same | All slots served 3.9 s after the last node listened. |
| `cores-6`, `cores-24`: one node on each core | Spread writes | 428,000 and 1.64 million a second, the latter with 10% stolen |
| `many`, `many-fixed`: 80 nodes share the cores | Spread writes | 255,000 a second, or 115,000 if each client keeps to one node, with 20% stolen |

Run one node on each machine. Nodes that share cores get smaller batches, and so do less in all. If they must share, give each only its part with `GOMAXPROCS` or a CPU quota:
15 nodes on six cores did 180,000 writes a second with one worker each, and 83,000 with six.

## Build a2f9a76

It and release 8df9e75 served in turn, under the newer generator, three runs of 10 s each, on a machine that ran nothing else. No operation failed and no answer was wrong.
Steal was 0.3% or less, but for the first three rows of 8df9e75's first round (1.3, 5.1 and 3.6%), which are marked *. Waits are in ms, in the order of the runs.

| | a2f9a76 | 8df9e75 | Target |
|---|---|---|---|
| Two cores: p99 | 3.5, 2.8, 3.3 | 12.6*, 5.6, 5.7 | 5: met |
| … p99.9 | 6.3, 11.8, 8.8 | 16.8*, 7.0, 7.3 | 25: met, but no better |
| … CPU µs | 25.4, 24.5, 24.8 | 28.5*, 26.3, 26.6 | 24: missed by 3% |
| Four cores: p99 | 2.7, 2.8, 2.9 | 7.7*, 3.2, 3.0 | 3: met |
| … each client on one node | 3.2, 3.1, 3.5 | 5.1, 4.2, 4.0 | 3: missed |
| … TLS | 3.5, 2.9, 3.0 | 4.3, 4.5, 4.0 | 3: met by the median |
| … under noise | 7.8, 7.8, 8.0 | 13.3*, 8.7, 9.1 | 10: met |
| … spread writes | 5.2, 3.0, 4.4 | 4.4, 4.0, 4.1 | 5: met by the median, and no better |
| … beside large writes | 7.1, 6.7, 9.5 | 11.2, 19.6, 10.4 | 1.5 times: missed, at 2.5 |
| Longest wait, killed | 26.8, 24.2, 25.5 | 35.1, 25.2, 34.8 | 25: missed by 2% |
| Longest wait, frozen | 62.5, 63.0, 57.6 | 98.8, 65.5, 64.3 | 100: met |

The next section's series had twice these tails for both builds. Most of the difference between the two series is therefore the host, and only figures within one table compare.

## After shards and the work on the rush

Build 367fb78 and release 8df9e75 served in turn, under the newer generator, three runs of 10 s each. Later commits changed loading and one timeout, and not the path of a request.
Only the medians of this series were kept.

| ms | 367fb78 | 8df9e75 | Target |
|---|--:|--:|--:|
| p99 on two cores | 6.7 | 11.3 | 5: missed |
| p99 on four | 6.4 | 6.8 | 3: missed |
| p99 on four, under noise | 9.3 | 11.3 | 10: met |
| Longest wait, killed | 32 | 57 | 25: missed |
| Longest wait, frozen | 70 | 68 | 100: met |

Other hosts gave 2.8 to 4.9 on four cores, and 4.3 to 8.5 against 47 to 220 on two: see [rush.md](rush.md). [shards.md](shards.md) and [runs.md](runs.md) have short runs of spread writes and of one register, and [scale.md](scale.md) those on many machines.

The same build held 746,000 spread writes a second for 135 s with 18.4% of steal, and Valkey in 15 shards 1,205,000 with 0.3%. That run was not repeated, so **no quiet run of shards has outlasted the retry window**.
The upgrade under the whole rush had no failure, and a longest wait of 45 ms against a target of 100.

**A cliff.** The pipelined rush, stepped from 1.2 to 1.5 million a second on four cores, had a p99 of 5.3 s, with 3.3 million `TRYAGAIN` and 2,029 `UNKNOWN`, all retried to success.
The next step, 1.9 million, had a p99 of 28 ms. So the cluster was probably sharding itself, at 60% of its rate, under a load that did not wait.

## The problem

The release before published rates from runs of 3 s beside one unsharded Valkey. Both flattered it: receipts filled up after two minutes, and a user with
more cores would shard Valkey. Its pages also mixed ten builds, so that no reader could tell what one build does.

Now a published rate is held for 150 s, beside the strongest set-up that we found for the peer, and a latency has its median and worst run, with steal and the generator's lag.
[Performance](figures-8df9e75.md) has the results. The price is time: each held rate is one run, and etcd and 7b7b6a5 were not measured again.

## Choosing each system's set-up

Spread writes on the same 20 cores, in probes of 5 or 6 s at 0d89f1e (ten shards: ff141b4), with up to 4.7% of steal:

| Set-up | A second | Remark |
|---|--:|---|
| regrid, 5 nodes × 4 cores, 32,768 callers | 673,000 | 265,000 early refusals; longest wait 1.7 s |
| The same, 131,072 callers | 666,000 | 3.9 million refusals; longest wait 6.7 s, so refusal is not fair among callers |
| 10 × 2, 131,072 callers | 1,267,000 | Longest wait 6.8 s |
| 20 × 1, 131,072 callers | 1,576,000 | No refusals |
| Valkey, 10, 15 and 20 shards | 1,219,000, 1,195,000 and 1,161,000 | |

Regrid's rate follows the number of nodes, not of cores, so both five nodes and twenty are published. The held runs use fewer callers, since more only add refusals.

I expected shards to help Valkey in the pipelined rush too. At a p99 of 10 ms, one shard carried 283,000 a second, three 23,000 and five 9,800. The likely cause is that
all servers sync to one disk; on separate disks shards may win.

## What the runs found

- Short runs hide stalls. The pipelined rush passed 1 million a second at a p99 of 7.9 ms for 2 s; at 900,000 for 150 s it had 14 ms and one wait of 1.6 s. Not diagnosed.
- The rush on two cores had a p99 of 6.2 to 17 ms at 0d89f1e and 13 to 64 ms at e02674a, on two machines, both with almost no steal. Whether the build or the machine
  made the difference was not settled. At 27 µs an operation the nodes are over 80% busy, so a slightly slower core may be enough.
- At e02674a five times the peak collapsed the cluster to 2% (spread) and 3% (scripts) of its peak, with almost no early refusals. Twice the peak gave 79% and 92%. With 3376cc8 five times gave 90% and 82%, of peaks that were themselves lower (318,000 against 494,000; 247,000 against 290,000) on another machine. Whether the change costs some of the peak was not measured.
- The two-core rush is a poor base for the test of growing: its own p99 swings between 14 and 78 ms. Ten nodes of four cores do not fit on the machine.

## The figures of cc079a9: the rush and the peers

This part and the next are the pages as that release had them. Their targets are that release's, and `v0.1.0` is 7b7b6a5.

All figures are from five nodes and `regrid bench` on a 32-core AMD EPYC virtual machine, over loopback, with one shared
disk. They have five replicas, fsync, an id on every write, default settings and no TLS. Every answer was checked, and none was
wrong. Open-loop waits count from when an operation was due. The build is 568e334 unless stated, and ran in turn with `v0.1.0`.

The machine's host is shared. "Steal" is the time for which the virtual cores waited for it during a run, and the tail follows
it closely.

### The rush

2 million registers, 40,000 connections, 300,000 operations a second, of which 200,000 go to ten registers. Four cores a node.
Runs last 125 s, past the two-minute retry window. The last core is left free, because it takes the disk's interrupts.

```sh
taskset -c 0-30 regrid bench --cores-per-node 4 --rate 300000 --conns 40000 --workers 11 --duration 125s [--route fixed]
```

| Build, routing | Steal, s | p50 ms | p99 ms | Worst class: p99, p99.9 | CPU µs an operation |
|---|--:|--:|--:|--:|--:|
| To owners | 4 | 1.5 | 2.9 | 3.1, 14 | 45 |
| | 1 | 1.4 | 2.4 | 2.5, 7.1 | 44 |
| | 2 | 1.5 | 2.8 | 2.9, 7.8 | 44 |
| `v0.1.0` | 164 | 3.5 | 44 | 46, 83 | 43 |
| | 2 | 2.2 | 5.5 | 5.8, 24 | 44 |
| | 1 | 2.2 | 4.9 | 5.3, 14 | 44 |
| Each client stays on one node, 30 s, at a797455 | 449 | 29 | 119 | 121, 170 | 34 |
| | 1 | 1.7 | 3.2 | 3.3, 12 | 44 |
| | 330 | 21 | 177 | 182, 289 | 36 |
| `v0.1.0` | 976 | 10,000 | a third failed | | 41 |
| | 336 | 21 | 110 | 111, 168 | 35 |
| | 2 | 3.0 | 7.6 | 7.8, 15 | 45 |

The target is a p99 of 5 ms and a p99.9 of 25 ms for every class. **On a quiet host the p99 is met, and the p99.9 in four runs of five. On a busy one both are missed.** These are all the other
runs to owners since d057db5, on builds that differ only in how they handle failures and place hot slots:

| Steal, s | 3 | 4 | 100 | 150 | 161 | 391 | 440 | 934 | 1,455 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| p99, ms | 2.7 | 3.3 | 9.7 | 17 | 27 | 67 | 45 | 655 | 3,047 |
| p99.9, ms | 7.8 | 45 | 22 | 45 | 46 | 127 | 143 | 926 | 3,572 |

With clients that stay on one node, three more quiet runs had a p99 of 3.4 to 4.9 ms, and three with 53 to 128 s of steal had 12 to 110.

**Give each node its own cores.** `regrid bench` does so by default. With `--no-pin` the same rush had a p99 of 42, 50 and 90 ms
in three runs of 5 s at 3da431a.

**TLS**, with passwords, took 46.4 µs of CPU an operation against 44.0, in one pair of 10 s runs at 3da431a. The median second's p99
was 4.7 ms against 3.2, and the whole run's 7.5 against 3.3.

**Size.** After 125 s, the two nodes looked at in each run held 884 to 947 MB of memory and 839 to 866 MB of disk, within the target of 1.5 GB each.
At d88fcad, a run of 270 s levelled off at 1.33 GB and 0.92 GB.

### A node fails

The same load for 14 s. The busiest node is killed or frozen at 7 s, and comes back 2 s later (`--kill-at`, `--freeze-at`).
No operation failed. Each list is three runs in order, with at most 9 s of steal. All figures are ms.

| Fault | Longest wait in the failover | Target | That second's p99 | Worst later second's p99 | Target | The run's p99 |
|---|---|---|---|---|---|---|
| Killed | 53, 42, 49 | 50: met twice | 21, 11, 6.7 | 23, 21, 6.4 | 30: met | 15, 3.8, 3.7 |
| `v0.1.0` | 213, 182, 178 | | 153, 120, 112 | 40, 18, 66 | | 22, 13, 53 |
| Frozen | 283, 246, 237 | 300: met | 184, 171, 170 | 5.2, 3.3, 4.3 | 30: met | 50, 30, 9.6 |
| `v0.1.0` | 299, 297, 297 | | 236, 236, 231 | 81, 39, 18 | | 68, 25, 17 |

On a busy host the later seconds are worse: at 45e4bad, with 18 to 158 s of steal, the worst of each run had a p99 of 8 to 142 ms.
The peers replace a frozen node after 150 ms. Its own clients wait 200 ms before they try another, which sets the longest wait.
A freeze holds up about 1% of a run this short, so the run's p99 swings, and is no better than in `v0.1.0`.

### Beside Valkey and etcd

`scripts/compare.sh` runs the three in turn, with five nodes of two cores each. Valkey 9.1.0 has one primary, `appendfsync always`
and a `WAITAOF 1 2` after each batch; it has no operation ids, and is not linearizable across a failover. etcd 3.7.4 adds by a read
and a compare, through a bridge that costs it one more loopback hop. [Bench](figures-8df9e75.md) has the details. The figures are operations
a second in three runs of 3 s, as median (worst). So receipts were not in steady state. The build was a797455, and other work ran on the spare cores.

| Workload | regrid | Valkey | etcd | Ratio | Target |
|---|--:|--:|--:|--:|---|
| One register, 1,024 callers | 795,000 (784,000) | 287,000 (248,000) | 413 (358) | 2.8 | 2: met |
| Writes spread over 2 million registers | 447,000 (408,000) | 406,000 (334,000) | 15,200 (12,700) | 1.1 | 2: missed |
| Rush of counters, 64 pipelined connections, p99 ≤ 10 ms | 924,000 (924,000) | 238,000 (200,000) | 1,800 (1,300) | 3.9 | 3: met |
| The same on 4,000 unpipelined connections | 269,000 (175,000) | 16,900 (13,100) | 2,800 (1,300) | 16 | 10: met |
| One caller | 1,571 (1,540) | 203 (195) | 519 (435) | 3.0 to etcd | 2: met |

| Server CPU, µs an operation, all five nodes | regrid | Valkey |
|---|--:|--:|
| One register | 2.5 | 8.3 |
| Spread writes | 15.3 | 8.3 |
| Pipelined rush | 7.5 | 7.6 |
| Unpipelined rush | 33 | 78 |

The pipelined rush was meant to cost less CPU than on Valkey, and costs the same. Each figure is at that system's highest rate: below
saturation a node spends spare time on smaller batches.

### Against the baseline

Two cores a node, three runs of 4 s at e8be712, with no steal. This was another machine than the one above, so compare only within a table.

| Workload, a second | `v0.1.0`, median (worst) | Now |
|---|--:|--:|
| `hot` | 476,000 (454,000) | 564,000 (548,000) |
| `hot --callers 8192` | 712,000 (699,000), at p99 20 ms | 917,000 (907,000), at p99 17 ms |
| `spread` | 292,000 (269,000) | 352,000 (342,000) |
| `single` | 1,388 (1,311) | 1,446 (1,440) |
| `rewrite` | 4,000 (3,890) | 4,010 (3,960) |
| `script` | 107,000 (95,000) | 85,000 (78,000) |

**Scripts are a fifth slower than in `v0.1.0`**, though above their target of 50,000. The likely cause is the
[bound on an owner's steps](backlog.md); it has not been profiled. The target of a million a second on one register at p99 ≤ 10 ms is missed.

[journal/scheduling.md](scheduling.md) has the profile, the designs that lost and the next ideas.

## The figures of cc079a9: other workloads

**Method.** Five nodes and the [generator](figures-8df9e75.md) shared nine cores of one machine, whose disk and other cores ran other
work (load average 18 to 68). Five replicas, fsync on, commit 2638603 with the change in 11dcffc. Runs lasted 2 to 21 s, which is less
than the retry window. A range covers two runs, and a single figure one, unless a count is given. The cores were often saturated,
so rates are lower bounds, and waits are for comparing rows. Bytes between nodes are the kernel's `TCP_INFO` counts on the peer
sockets, heartbeats included. Bytes on disk are `write_bytes` in `/proc/PID/io`. Both are sums over five nodes, to about 5%.

### 64 KB values

| Change to one of 1,000 values | Rate | Between nodes | On disk |
|---|---|---|---|
| 8 bytes as a patch (`patch`) | 33,000 to 45,000/s | **0.9 KB** | 3.7 to 3.8 KB |
| 8 bytes, sent as the whole value (`edit`) | 21,000 to 22,000/s | **0.9 KB** | 3.2 to 3.6 KB |
| Either | 200/s | 0.6 to 1.1 KB; at most 1.6 KB with TCP/IP headers | 42 to 69 KB |
| All bytes (`rewrite`) | 500/s | 228 to 231 KB | 636 to 653 KB |
| All bytes, of one of ten values | 500/s | **131 KB** | 392 to 396 KB |

A rewrite sends two copies before the reply. The other two follow half a second later, unless the value has changed again.
A write that is alone in its commit costs each node a 4 KiB block, and as much again in unchanged states that are
[carried along](../docs/storage.md); hence the disk figure at 200/s.

**Large writes slow small ones.** A rush of 50,000/s had a p99 of 7 to 9 ms alone, and 17 to 30 ms beside 100 MB/s of rewrites
(three pairs; a fourth, noisy one had 73 and 123 ms). `mixed` at 150,000/s had 31 ms.

| `rewrite --value-size` | Callers | Writes a second | p50, ms |
|---|---|---|---|
| 8 B | 1,024 | 62,000 to 72,000 | 10 to 12 |
| 1 KB | 1,024 | 41,000 to 49,000 | 17 |
| 64 KB | 64 | 2,600 to 3,900 | 16 to 22 |
| 1 MiB | 16 | 310 to 340 | 40 to 47 |

Values of 1 MiB took 8,700 to 9,200 patches a second, or 3,900 to 4,100 reads.

### Read storms

With 100,000 reads and 10,000 adds a second on 1,000 counters, one node was killed and then a second, each the owner of
some and an acceptor of the rest. In three runs there were **no repair writes**, the reads' p99 was 7 to 14 ms and the longest
wait was 88 ms. Once the adds had stopped, 280,000 reads caused **no commit and no byte on disk** (two runs).

A kill on loopback seldom splits a register. The failovers below repaired 0 or 1 with one hot register, and 0 or 6 with a
million keys in one slot. The number of split registers was not counted independently.

### Hot registers

One register took 100,000 adds a second through all five nodes (`hot --route fixed`).

| Fault | p99, ms | Longest, ms | Takeovers |
|---|---|---|---|
| None | 5 | 10 | |
| The owner is killed, and returns | 38 | 106 | 6,554: its slots leave once and come back once |
| One of the owner's links drops all packets for 300 ms, seven times in 5 s | 221 | 266 | 0 |
| All four of its links do | 220 | 270 | 3,277: its slots leave once |

A client of a node that cannot reach the owner waits for the link, or tries another node.

| Rush of 200,000/s on 100,000 registers | p99, ms |
|---|---|
| Ten hot keys that stay | 30 to 31 |
| Ten new ones every 2 s (`moving`) | 29 to 50 |
| Ten under one owner | 28 to 43 for them, 21 to 32 for the other keys |

### Other loads

| Load | Result |
|---|---|
| UUIDv7 ids, 200,000/s on one register; its owner is killed at 2 million receipts | The worst second's p99 is 35 to 44 ms at the kill, and 93 to 126 ms when the node returns |
| UUIDv7 ids, 20,000/s on one register with 15 million receipts; a member returns with an empty disk (three nodes with a core each) | Whole after 6.3 s, with no extra takeover. The longest wait is 55 ms, and 121 ms on small keys |
| `tag`: a million keys in one slot | 334,000 to 470,000/s. At 100,000/s through a kill and a return, the longest wait is 77 to 141 ms |
| `script` on one register | 78,000 to 113,000/s |
| `vanish`, 15,000/s | p99 5 to 10 ms |
| `churn` | 47,000 to 48,000 keys a second, four commands each |
| `expiry`, 100,000/s | p99 37 to 55 ms (three runs), at most 470 MB a node |
| 20 million registers, 100,000/s, half writes | p99 39 ms; 4.5 GB of memory and 0.94 GB of disk a node |
| 5 ms added to each fsync, in a changed build | One caller: p50 6.8 ms. `hot`: 83,000/s. `spread`: 263,000/s. Rush of 100,000/s: p99 18 ms |

A single-use id takes about 40 bytes on every member for the retry window, and more in the owner's index.
Give very hot registers [ids of the form `lane@micros`](timers-8df9e75.md), which leave a few receipts for each client.

### Restart

One node of an idle cluster, from the start of its process, with the file loaded by one thread.

| Registers | How | Loaded, s | Trusted and caught up, s | `status --wait` passes, s |
|---|---|---|---|---|
| 2 million | After `kill -9` | 1.3 to 1.7 | 1.6 to 2.2 | 4.0 to 4.4 |
| 2 million | Without its marker | 1.3 to 2.0 | 1.6 to 2.4 | 4.0 to 4.8 |
| 2 million | Empty disk | | 1.7 to 1.8 | 2.7 to 2.8 |
| 20 million | After `kill -9`, partly beside another run on the same cores | 23 | 24 | 26 |

`status` also waits for the node to own its slots again, which begins once it has been heard for 2 s.

Under a rush of 80,000/s on 2 million registers, with three nodes of one core each (one run, a minute long):

| How | Loaded, s | Trusted and caught up, s | Worst second's p99, ms |
|---|---|---|---|
| After `kill -9` | 2.3 | 2.7 | 13 |
| Without its marker | 2.5 | 3.3 | 35 |
| Empty disk | | 2.9 | 24 |

Loading follows the size of the file, receipts included, and uses up to eight cores: 1.44 GB take 4.1 to 5.3 s on four.
[The journal](catch-up.md) has slower runs.

### Clients

The Go client with 2,048 goroutines (`go test ./client -bench .`) made 199,000 adds or 411,000 reads a second over 10,000 keys,
and 300,000 adds or 146,000 scripts on one key. With 256 callers in four clients on one key, `Update` made 36,800 updates a
second and a plain compare-and-swap loop 716.

`redis-benchmark -c 50 -P 10 -r 10000 -n 20000` sent each command to one node, without ids or checks of the values:

| Commands | A second | p99, ms |
|---|---|---|
| `GET`, `GETRANGE`, `STRLEN`, `TTL`, `EXISTS`, `TYPE`, `REG.GET`, `REG.DUMP`, `REG.FLOOR`, a refused `SETNX` | 217,000 to 263,000 | 2 to 3 |
| `SET`, `SETEX`, `GETSET`, `GETEX`, `APPEND`, `SETRANGE`, `EXPIRE`, `PERSIST`, `INCR`, `DECRBY`, `INCRBYFLOAT`, `REG.SET`, `REG.PATCH`, `REG.ADD`, `LEASE.*` | 130,000 to 157,000 | 4 to 5 |
| `GETDEL`, `DEL`, `REG.DEL`, mostly of absent keys | 157,000 to 211,000 | 3 to 4 |
| `EVAL` | 110,000 | 6 |
| `REG.WAIT` that need not wait | 64,000 | 2 |
| `SCAN 0` (4,000 calls) | 8,400 | 164 |

`DBSIZE` asks every slot. With three nodes on two cores a call takes 45-90 ms when they are empty and 260 ms with 2 million
registers. Calls that wait share a count: 500 at once on the empty cluster took 170 ms.

## The build or the machine?

The rush's tail was worse at e02674a than at 0d89f1e, on another machine. So the two ends ran in turn, on four cores a node for 6 s. The tail follows steal, and no loss shows in the later build.

| | p99 in ms (steal in %), three runs |
|---|---|
| 0d89f1e | 12.0 (11.9), 11.9 (10.6), 4.9 (0.4) |
| fa66911 | 6.1 (3.2), 6.0 (2.2), 3.6 (0.1) |
