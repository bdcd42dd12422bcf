# The figures of release 8df9e75

What the manual said at that release, with its targets and misses. Several builds are cited, since fixes landed while they were measured.
[figures.md](figures.md) says how they were taken.

## Performance

Five replicas, fsync, an id on every write and default settings, on a 32-core AMD EPYC virtual machine with one disk, over loopback.
Nodes are pinned to their own cores. Every answer was checked, and none was wrong. The build is e02674a unless another is named, and
cc079a9 is the previous release. Bench has each command, workloads other traffic,
and scale separate machines.

Waits are in ms, and count from when an operation was due. *Steal* is the share of time for which the virtual cores waited for the host, and
*lag* is the p99 of the generator's own delay. Runs marked † shared the machine and its disk with builds and tests on other cores.

### Sustained rates

Each is one run of 150 s, which is past the retry window. No operation failed.

| Load | Nodes × cores | A second | p50, p99 | Steal, % | Valkey, same cores | Target |
|---|---|--:|--:|--:|--:|---|
| Adds spread over 2 million registers | 5 × 4 | 630,000 | 16, 104 | 1.1 | 1,214,000 | Twice Valkey: **missed**, at half |
| | 20 × 1 | 1,707,000 | 24, 180 | 0.8 | 1,214,000 | **Missed**, at 1.4 times |
| | 5 × 2 † | 769,000 | 13, 100 | 1.4 | | 2 million: **missed** |
| The same with UUIDv7 ids | 5 × 2 † | 315,000 | 22, 354 | 0.1 | | 1 million: **missed** |
| One register, 1,024 callers | 5 × 2 † | 501,000 | 1.9, 4.4 | 0.3 | 178,000 | |
| One register, open loop | 5 × 4 | 491,000 | 2.3, 7.6 | 0.1 | | 2 million at p99 10: **missed** |
| A script on one register | 5 × 2 † | 293,000 | 12, 29 | 0.6 | | 200,000: met |
| The rush, pipelined | 5 × 4 | 900,000 | 5.2, 14 | 0.1 | | 3 million at p99 10: **missed** |

- **A node's engine runs under one lock**, so more than two cores add nothing to its rate. On a larger machine run several nodes, each with the same `--host`.
  The twenty nodes are to regrid what shards are to Valkey, though here each counted as a machine of its own.
- Spread writes had 16,384 callers (65,536 on twenty nodes). They wrote 360 bytes of disk each on five nodes together, and 486 on twenty. The target is 500.
- The open loops ran at 90% of the highest rate whose p99 was within 10 ms for 2 s: 545,000 on one register, and 1 million in the rush, where Valkey's was 283,000.
  Held, the rush had a longest wait of 1.6 s, and 313,000 attempts were refused and repeated.
- With UUIDs a node grew to 2.8 GB, the longest wait was 3.3 s, and some attempts got `CLUSTERDOWN`. Use ids of the form `lane@micros` at such rates.

Valkey 9.1.0 has five copies, `appendfsync always` and `WAITAOF`, in the set-up that was the fastest of those tried. It has no
operation ids, and is not linearizable across a failover. For spread writes that is 15 shards (p50 47, p99 119); 10 and 20 were no faster. For the pipelined rush it is one:
on a shared disk, three shards kept a p99 of 10 ms only up to 23,000 a second. Its spread and pipelined runs were on other machines of the same type.

### The rush

2 million registers, 40,000 connections and 300,000 operations a second, of which 200,000 go to ten registers. Each figure is the median
(and worst) of three runs of 10 s, or 8 s for cc079a9, which ran on other machines of the same type. No operation failed.

| | p50 | p99 | p99.9 | Steal, worst | Lag, worst | cc079a9's p99 | Target for p99 |
|---|--:|--:|--:|--:|--:|--:|---|
| Two cores a node | 3.7 | 35 (64) | 56 (74) | 0.2 | 0.4 | 399 (1,737) | 5: **missed** |
| The same for 10 minutes, once † | 4.0 | 78 | 647 | 0.5 | 0.7 | | 5: **missed** |
| Four cores | 2.9 | 6.7 (9.5) | 10 (52) | 4.1 | 1.0 | 3.8 (6.2) | 3: **missed** |
| Four, each client on one node | 2.8 | 4.8 (4.9) | 8.8 (9.2) | 0.2 | 0.3 | 6.3 (7.1) | 3: **missed** |
| Four, with TLS | 2.7 | 6.0 (14) | 20 (34) | 1.4 | 0.9 | | 3: **missed** |
| Four, a tenth of each core taken in 4 ms bursts | 3.6 | 12 (15) | 22 (27) | 4.8 | 1.3 | 20 (25) | 10: **missed** |
| Four, all writes, to different registers | 2.7 | 5.1 (6.0) | 8.0 (47) | 0.9 | 0.4 | 36 (58) | 5: **missed** |

- **Two cores a node leave no headroom.** In the long run the median second's p99 was 14 ms, and the longest wait 1.2 s. Give the rush four.
- **The tail follows steal.** On a quiet host (0.2% at most), in turn with the runs of cc079a9 above, 0d89f1e had a p99 of 8.7 (17) on two cores,
  3.8 (3.9) on four and 8.8 (8.8) under the bursts. On four quiet cores its median wait was 0.5 ms longer than cc079a9's.
- The five nodes together take 27 µs of CPU an operation on two cores each (target 24: **missed**), 40 on four, and 43 with TLS.
- `go run ./cmd/regrid bench` had a p99 of 3.4 ms on 32 cores and 3.8 on two, in one run each. The target is 10.

| The largest node's memory | | Target |
|---|--:|---|
| In the rush, for 10 minutes † | 434 MB. One node had 393 after two minutes, and 429 after nine. | 500 MB: met, but not quite level |
| With 20 million registers, for 20 s † | 1.9 GB | 2.5 GB: met |

### A node fails

The rush on four cores for 8 s, in which the busiest node is away for 3 s. Median (and worst) of three runs, with at most 1.4% of steal and 0.6 ms of lag.
No operation failed.

| Fault | Longest wait | The run's p99 | cc079a9's longest wait | Target |
|---|--:|--:|--:|---|
| Killed | 39 (94) | 9.6 (37) | 54 (92) | 25: **missed** |
| Frozen | 79 (99) | 6.0 (9.6) | 248 (252) | 100: met |

The 4 ms bursts caused no failover: 3 or 4 slots changed owner in a run, and 3 to 5 without them.

### Growing and shrinking

Five nodes of two cores became ten in 28 s, and five again in 25 s, during one rush. No operation failed.

| Each second's p99 | Before | Growing | On ten | Shrinking |
|---|--:|--:|--:|--:|
| Median, worst | 35, 78 | 47, 120 | 15, 18 | 28, 86 |

The target is at most 1.5 times the p99 before. This run **does not show that it is met**, since five such nodes are already at their limit.

### Overload

Clients repeat a command after 100 ms, with its id. One run of 4 s for each figure, at 9b30d3b, as a share of the peak that a closed loop found just before.

| Load | Peak, a second | Twice the peak | Five times | Abnormal seconds afterwards |
|---|--:|--:|--:|--:|
| Spread writes, one core a node | 318,000 | 103% | 90% | 1; 2 |
| A script on one register, two cores | 247,000 | 86% | 82% | 1; 1 |

The target is 90%, and recovery within a second. It is **missed** for scripts, and for the recovery from five times. The peak of spread writes was 494,000 at e02674a
on another machine; against that, the shares are 66% and 58%. At five times, the first row had 6% of steal, and the second 48 ms of lag.

### Beside the previous release

9b30d3b and cc079a9 in turn, with no steal: median (and worst) of three runs of 2 s. **Both loads are slower than they were.**

| A second | Now | cc079a9 |
|---|--:|--:|
| One register, 8,192 callers, two cores a node | 730,000 (646,000) | 797,000 (735,000) |
| One caller | 1,317 (1,249) | 1,401 (1,342) |

## Workloads

What other traffic than the rush costs. The machine and the method are the same, with five nodes of four cores.
Each row is **one run of 6 s**, so use them to compare loads, not to plan capacity. No operation failed. The build is 0d89f1e unless e02674a is named.
Bench describes the workloads and flags.

### Variations of the rush

300,000 operations a second on 40,000 connections. The plain rush had a p50 of 2.1 ms and a p99 of 3.8.

| Traffic | p50 ms | p99 ms | Steal, % |
|---|--:|--:|--:|
| 5% writes | 1.1 | 2.4 | 0.1 |
| 95% writes | 2.6 | 4.7 | 0.4 |
| Ten new hot keys every 200 ms | 2.2 | 4.1 | 0.2 |
| Leases only | 1.8 | 3.5 | 0.1 |
| Three replicas | 2.0 | 4.3 | 0.4 |
| Keys of 8 to 200 bytes | 2.9 | 11 | 2.0 |
| A sleep of 5 ms before each fsync, added to e02674a | 12 | 16 | 0.7 |
| Three times the rate for 100 ms of each second | 2.4 | 77 | 0.1 |
| Values of 8 to 1,024 bytes only, spread evenly | 137 | 520 | 1.4 |

**The cluster does not keep up with the last row.** It answered 292,000 a second, and the five nodes wrote 7.3 KB to their one disk for each write.
A disk with a cap on its operations or bytes has not been measured.

### 64 KB values

64 callers on 1,000 values. Bytes are for one write, over all five nodes.

| Change | A second | p99 ms | Between nodes | On disk |
|---|--:|--:|--:|--:|
| 8 bytes as a patch (`patch`) | 34,000 | 3.3 | 0.76 KB | 3.3 KB |
| 8 bytes, sent as the whole value (`edit`) | 25,000 | 7.9 | 0.74 KB | 3.5 KB |
| All bytes (`rewrite`) | 3,400 | 42 | 189 KB | 490 KB |

**Large writes slow small ones.** Beside 100 MB/s of rewrites, the rest of the rush had a p99 of 9.3 ms (e02674a, 10 s, 0.1% of steal). That is 2.4 times
its p99 on a quiet host, and misses the target of 1.5 times. A run with 2.1% of steal had 45 ms.

### Read storms

With 100,000 reads and 10,000 adds a second on 1,000 counters, one node was killed. There were **no repair writes**. The p99 was 2.3 ms, and the longest wait 19 ms.

### Clients

| Load | A second | p50 ms | p99 ms |
|---|--:|--:|--:|
| One caller, one add at a time | 1,355 | 0.7 | 1.0 |
| One Go client with 4,096 goroutines, spread adds | 419,000 | 6.4 | 19 |
| 3,000 Go clients, in a rush of 100,000 a second | 100,000 | 1.7 | 3.9 |

### Restart

One of five idle nodes with two cores each and 2 million registers, from the start of its process (e02674a).

| How | Loaded, s | `/readyz`: trusted and caught up, s | `status --wait` passes, s |
|---|--:|--:|--:|
| After `kill -9`, three runs | 0.7 to 1.0 | 0.9 to 1.2 | 3.7 to 3.8 |
| With an empty disk | | 1.4 | 2.6 |

The target, to be trusted within 1.5 s of a restart, is met. `status` also waits for the node to own its slots again.

## Scale

Every figure on this page comes from separate virtual machines, and each is one run. Performance has the figures
from one machine, and sizing the rules that follow from both.

| Test | Target | Result |
|---|---|---|
| The rush on 1,818 nodes on 909 machines | No failure, no wrong answer | Met |
| One machine loses power | Longest wait 300 ms | Met: 105 and 148 ms |
| A zone loses power | 500 ms | **Missed**: 1.3 s, with no failed operation |
| All lose power, and 99% return | Serving in 10 s | Met at a tenth of the rush: 9 s. **Missed** under the whole rush: about 4% of the slots stayed down until the load ended |
| Ten times the rush on 20 machines | Held, at a p99 within 10 ms of an idle write's | **Missed**: half of that load was held, at a p99 of 138 to 383 ms |

### Method

The machines stood in three zones, with five replicas and no TLS or added delay. The load came from `regrid bench` on
several further machines, in an open loop, pipelined and routed by slot. Each generator had keys of its own, so every
check was on. Of 830 million answers in these runs, none was wrong. A range of percentiles is that from the best generator to the worst.

The machines are poor ones, and the waits show it:

- The network is a tunnel in software, which runs on the machines' own cores. Under load, 43 to 67% of the processor time used was outside regrid.
- A round trip takes at least 2 ms. An idle write on the 20 machines had a p50 of 7.4 ms and a p99 of 22.4.
- Other virtual machines steal time, and processors differ by up to a factor of two.

### The fleet

909 machines of one core each ran two nodes each. One generator sent 200,000 operations a second to the ten hot registers, and it and twenty
others sent 100,000 to 2 million more registers, with `--gather 2ms`. The build was f1791c5, and 5a16da7 where that is said.

| The rush, for 60 s | |
|---|---|
| Failed | None of 18 million |
| The hot registers: p50, p99, longest wait | 24, 272 and 1,417 ms |
| The others | 8 to 13, 49 to 84, and 1,114 ms |
| A machine's core: busy, and in regrid (medians) | 57% and 19% |
| Steal: median, worst machine | 4%, 39% |
| Packets a second at a machine, in and out | About 4,300, which is seven for each operation. At rest, 650. |
| Resident memory of a machine's larger node: median, most | 54, 78 MB |

**Founding is slow.** 40 s after `regrid init` began, 65 slots had no owner yet. The cluster took the load about 140 s after it began; the time to health was not measured.

**`regrid status` is slow.** It took 1 to 10 s, and while part of the fleet was overloaded it gave up after 10 s every time. The node that it asks calls all
the others, and on one core falls behind in its own slots meanwhile.

#### Losing a machine or a zone

The victims were frozen at one instant during the rush. Then their power was cut, which dropped what they had not synced, and they started
as after a reboot. *Affected* registers are those that they owned (`--apart`).

| Lost | Build | Affected: longest wait | Failed operations |
|---|---|---|---|
| One machine, twice. Neither owned a hot register. | f1791c5 | 105 ms; 148 ms | None |
| A zone of 606 nodes, for 33 s | 5a16da7 | 1,286 ms, and 877 for a hot register | None, also when it returned |
| The same, for 40 s | f1791c5 | Over 10 s | 3,878 |

In the last run the nodes that stood in for the zone swamped the few that all nodes call, which 5a16da7 prevents.
Waits of 0.5 to 1.4 s also occur on these machines with no fault. The Go client was not measured here: it keeps to 16 connections, so
in such a cluster most of its calls are forwarded.

#### Losing all power

All 909 machines lost power under load, which went on. After about 45 s all but nine, drawn at random, were started.

| Load | Build | Recovery | Slots that needed an operator | Registers read back afterwards |
|---|---|---|---|---|
| A tenth of the rush | 5a16da7 | The last refusal came within 9 s of the start. | None | 215,176, all right |
| The rush | f1791c5 | The starts took 20 s, and most slots served as they ended. **About 4% of the slots, and most operations on the hot registers, failed for the remaining 90 s of load.** They came back by themselves after it. | None | 1,023,682, all right; 38,768 gave no answer |

In the second case ten seconds of waiting operations met the hot registers' members at once, and some machines stayed full. It was not repeated with 5a16da7,
which is unlikely to help. **On machines this small, hold clients back until the cluster serves.**

No slot had two members among the nine machines. One that does waits for `regrid resume`; see operations.

### Ten times the rush

20 machines of four cores ran two nodes each. Ten generators each had 2 million registers, ten of them hot:

```sh
regrid bench --addr HOST:7400 --prefix gN --rate 150000 --duration 150s --warmup 5s --registers 2000000 \
  --conns 80 --pipeline 2048 --workers 2 --gather 4ms --start-at T
```

| Offered a second, for 150 s | 1.5 million | 3 million |
|---|---|---|
| Build | c50d6ee | A little before it |
| Answered a second | 1.5 million | 2.7 million |
| Failed | None | **9%** |
| p50 | 25 to 50 ms | 74 ms to 4.8 s |
| p99 | 138 to 383 ms | Over 10 s |
| Longest wait | 4.7 s | Over 10 s |
| Cores busy on a machine, and in regrid | 2.7, 1.5 | 3.0, 1.7 |
| Steal, in % of one core: median, worst machine | 14, 202 | 13, 114 |
| Packets a second at a machine, in and out | 23,000 | 18,000 |
| Packets for each operation, the generators' included | 0.27 | Not counted |
| Resident memory of a node | 410 to 480 MB | 1.1 to 1.3 GB |

At 3 million the machine with the most steal fell behind, and some generators did too. A run of 8 s at that rate had 0.02% failed, and a p99 of 0.24 to 7.6 s.

journal/scale.md has what broke on the way, and earlier builds' figures for spread writes, one register, growing and the Go client.

## Fault runs

These are of commit e02674a, with fsync on, and each ran once. **No run had a wrong answer or lost a write.**
The journal has the earlier builds, and a second checker's results.

#### On separate machines

Five virtual machines with 6 AMD EPYC cores ran a node each, and three with 8 ran the load. They were about 2 ms apart, through tunnels that
use their cores. The hosts took 2 to 8% of their CPU, and 19% of one server's. Between faults the load was about 285,000 commands a second, on 1.2 million registers.

```sh
sysctl net.ipv4.tcp_max_tw_buckets=4000   # or the load runs short of ports in a long outage
regrid chaos --addr ... --fault-notes notes --retry-window 2m --rate 95000 --callers 3072 --cold 700000
```

In nine minutes 92.5 million commands were checked. Nodes without a majority were sent 2.2 million, and gave no result. A power cut ended the processes without closing their connections and dropped
unsynced writes, and the marker was deleted. It kept direct writes and had no drive cache to lose; no physical machine was unplugged.

A row lasts until the next fault, leaves the victims out, and is the worst or the sum of the three clients.

| Fault, with a majority left | p99, ms | Longest, ms | Errors | Unridden |
|---|--:|--:|--:|--:|
| None | 114 | 395 | 822 | 0 |
| One machine loses power | 188 | 479 | 887 | 0 |
| The same, while another's clock is an hour ahead | 455 | 623 | 1,015 | 3 |
| One vanishes without a reset, and returns on an empty disk | 200 | 489 | 1,052 | 1 |
| One is cut off | 149 | 549 | 1,121 | 21 |
| Two are cut off | 259 | 872 | 3,839 | 142 |
| One cannot send | 174 | 565 | 384 | 0 |
| All lose 3% of their packets, and repeat or reorder 7% | 700 | 1,081 | 4,721 | 220 |

| Fault, with none | Until every slot served, s | Counted from |
|---|--:|---|
| No side of a partition has a majority | 4 | Its end |
| All lose power | 10 | The processes' start. They took 2 to 3 s to load their data. |
| All lose power, and four return | 15; 13 with no load | The same. It includes the wait of 5 s for the fifth. |
| All lose power, and three return | 11 | `regrid resume` |
| Two are cut off, and the other three lose power | 14 | The processes' start |
| Two are cut off; a third returns on an old disk, and sees only them | 11 | The partition's end |

The run ended with 35 faults at random, 1 to 3 s apart: 16 power cuts (7 of all machines), 13 partitions and 6 pauses.

36,556 commands were late. All but the 158 under packet loss were in rows with a power cut or a pause, where the count includes those sent to the stricken machine.
36,888 refusals were slow, all but 3 in the last row.

#### On one machine

Nodes and clients shared 10 AMD EPYC cores. Other programs used them too, and the last four runs had a second cluster beside them, so *late* is an upper bound.
Those four have `--mode mixed --callers 512 --rate 30000`.

| Run | Seed | Commands checked | Faults | Late |
|---|---|--:|--:|--:|
| `--mode mixed --callers 4096 --rate 300000 --cold 200000 --duration 3m`, which reached 166,000 a second on average | 301820569 | 31,327,210 | 154 | 0 |
| `--mode alone --faults reboot-all-but-one --callers 256 --rate 30000` | 880531696 | 1,584,317 | 4 | 0 |
| `--wrong-clocks` | 575832410 | 4,110,314 | 160 | 0 |
| Mostly former members, old disks and the operator's commands | 908037541 | 2,574,400 | 153 | 138 |
| `--own-disks` | 127041246 | 3,211,387 | 93 | 409 |
| `--nodes 9 --replicas 3 --tls` | 756811575 | 2,721,551 | 145 | 1 |

In the second, with about 13,000 registers, every slot served 5.9 to 6.3 s after the fourth node was back.

## A near site is lost

Measured on one machine: five nodes of two cores in zones of two, two and one, with data on a tmpfs and peers behind a proxy that adds 60 ms to the last one's
round trips. The load was `regrid bench rush --rate 100000 --registers 200000`, with clients beside the near sites. Each row is one run of 4 or 5 s.

| Case | p50 | p99 | Longest |
|---|--:|--:|--:|
| No delay | 1.2 ms | 6.0 ms | 40 ms |
| One site 60 ms away | 1.2 ms | 4.4 ms | 14 ms |
| A near site freezes; all slots have owners after 1.2 s | 63 ms | 561 ms | 770 ms |

No operation failed. A new cluster with such a site takes 7 to 10 s to settle.

## Commits

One writer on a virtio disk with ext4, on an AMD EPYC virtual machine that was shared with other work. One run
of 2,000 commits for each row, from `go test -run '^$' -bench Commit -benchtime 2000x ./internal/server/store`:

| Commit | Mean | p99 | Worst |
|---|---|---|---|
| 2 KiB, steady | 0.22 ms | 0.63 ms | 1.1 ms |
| 50 KiB, steady | 0.24 ms | 0.46 ms | 1.6 ms |
| 2 KiB, file growing | 0.28 ms | 0.71 ms | 4.3 ms |
| 50 KiB, file growing | 0.32 ms | 1.6 ms | 4.6 ms |
| 50 KiB, file shrinking | 0.33 ms | 1.4 ms | 2.7 ms |

## Export and import

With three nodes and the command on the same two cores, 2 million small registers export in 8 s, and that file imports in 36 s.
An empty cluster exports in 0.3 s (one run each).


## Commands

These are for 32 cores, of which CPU 31 takes the disk's interrupts and stays free. The nodes get the lowest CPUs and the generator the rest.

```sh
two()  { taskset -c 0-20 regrid bench --cores-per-node 2 "$@"; }
four() { taskset -c 0-30 regrid bench --cores-per-node 4 "$@"; }
deep="--conns 110 --pipeline 1024"
```

| Figure | Command |
|---|---|
| Spread writes, with disk bytes a write | `four spread --callers 16384 $deep --duration 150s`, and the same with `two`. On twenty nodes: `--nodes 20 --cores-per-node 1 --callers 65536 --conns 220` |
| The same beside a sharded Valkey | `taskset -c 0-30 scripts/compare.sh -s regrid,sharded -w spread -c 4 -d 150` |
| Spread writes with UUIDv7 ids | `two spread --callers 16384 $deep --ids uuid --duration 150s` |
| One register, pipelined | `four hot --rate 2000000 $deep --duration 150s`; add `--search 10ms` and shorten it for the highest rate |
| Scripted updates of one register | `two script --callers 4096 --duration 150s` |
| A node's memory | `four --duration 150s`, and with `--registers 20000000` |
| A restart with 2 million registers | Load five nodes with `bench --addr`, kill and start one, and poll its `/readyz` |
| Peer bytes of an edit; a read storm's writes; one caller | `four edit`; `four storm --kill-at 5s` (`repair_writes`); `four single` |
| The rush on two cores a node | `two --rate 300000 --conns 40000 --registers 2000000 --duration 600s` |
| The rush on four: to owners, from fixed clients, with TLS | `four`; `four --route fixed`; `regrid creds --out DIR`, then `four --creds DIR` |
| The rush on a busy host | As under A busy host |
| The rush's rate as writes to different registers | `four spread --rate 300000 --conns 40000 --pipeline 1` |
| Small registers beside large rewrites | `four --bulk 100`, against `four` |
| The pipelined rush | `four --rate 1500000 $deep --search 10ms --timeout 2s`; beside Valkey, `compare.sh` as above with `-w pipelined -d 5` |
| The defaults | `go run ./cmd/regrid bench`, and with `taskset -c 0,1` before it |
| Overload | `taskset -c 0-30 regrid bench spread --cores-per-node 1 --workers 24 --conns 120 --callers 16384 --overload 2,5`, so that the generator can offer it; `two script --callers 4096 --overload 2,5`; each also with `--hang-up` |
| A failover's longest wait | `four --kill-at 6s`; `four --freeze-at 6s`; each also with `--clients 1` |
| The Go client | `four spread --clients 1 --callers 4096`; `four --clients 3000 --rate 100000` |
| Other traffic | `four --prefix b --key-size 8-200`; `four values --small-size 8-1024`; `four --writes 0.95`; `four moving --move-every 200ms`; `four --burst 3`; `four leases`; `four --replicas 3` |

A server of the previous release needs `--addr` and `--ids lane`, or its own `regrid bench`.

