# What a core is worth, and why the peak's survivors have none to spare

## The questions

1. A spread write cost 7.8 µs on five nodes of one core, and 11.6 on five of four. The suspects were words that a node's workers share, its four engines, and the disk.
2. At the peak three survivors of four cores must answer 450,000 unpipelined operations a second. Why do they fall behind, and how far can that be mended?

All is from a virtual machine of 32 AMD EPYC cores that ran nothing else, unless it says *shared*. Its host had other tenants, and one build's speed swung by a quarter from minute to minute.
There are no hardware counters. Every answer was checked.

## The write's cost is the machine's

The guest shows 32 cores with one thread each and one cache. `go run ./scripts/cores 1 5 20 31` shows otherwise. These are the median CPU's nanoseconds, in three runs:

| CPUs busy | A chain of multiplications | A loop that fills the arithmetic units | A miss within 4 MB | Within 128 MB | Handing a line to another CPU |
|--:|---|---|---|---|---|
| 1 | 2.5, 2.5, 2.5 | 2.1, 2.1, 2.1 | 18, 18, 18 | 148, 143, 140 | |
| 5 | 2.5, 2.6, 2.5 | 3.4, 2.2, 2.1 | 25, 32, 21 | 185, 146, 141 | 65, 199, 233 |
| 20 | 2.6, 2.5, 2.5 | 3.6, 2.9, 3.2 | 113, 107, 46 | 273, 277, 199 | 248, 70, 235 |
| 31 | 2.6, 2.6, 2.5 | 3.7, 3.5, 3.4 | 182, 109, 122 | 277, 255, 288 | 212, 209, 203 |

The clock keeps its speed. But with twenty busy, most CPUs share a core with another thread, the last cache no longer holds 4 MB for each, and a miss takes up to twice as long.
The same two CPUs are near in one run and far in the next, so the host moves them, and no pinning in the guest can choose a neighbour. **A line that another worker wrote mostly costs as much as one from memory.**

The direct test is to keep the machine as busy with nodes that share nothing. Spread writes, data on a tmpfs, 3 s after 3, in three rounds:

| CPU µs a write | With up to 29% of steal | | |
|---|---|---|---|
| Five nodes of one core, alone | 13.5 | 11.4 | **7.1** |
| Four such clusters at once | 16.5 to 17.1 | 13.4 to 14.2 | **12.8 to 13.7** |
| Five nodes of four cores | 20.6 | 12.5 | **11.2** |

**So the guess that a node's own sharing was the cause was wrong.** On an equally busy machine a node of four cores is cheaper than four of one, which have four times the tables. A lone small cluster
was just as slow in two rounds, with no steal to show for it, presumably when other tenants had the other threads. A figure from a few cores flatters by up to 1.8 times, and only fewer misses and instructions close the gap to Valkey.

## The base

ed15fc2's nodes under the mended generator, by `scripts/figures.sh`. Waits are in ms. Most of these runs met a busy host, and the one to go by is in bold. `peak-fixed` was not run.

| Row | Highest p99 of a class over the 30 s | Steal, % | Answered a second while the zone was silent |
|---|---|---|---|
| `silent` | 9,044; **3,981**; endless | 9.2; **1.2**; 24 | **About 400,000** |
| `peak` | Endless; endless; **7,373** | 32; 26; **2.6** | **About 370,000** |
| `silent-fixed` | 6,128, and 4 operations timed out; 4,227; **3,293** | 2.9; 0.3; **0** | Not noted |

| `rush-750`, 4 s at each rate | 400,000 | 500,000 | 600,000 | 750,000 |
|---|---|---|---|---|
| p99 (steal, %) | 7.4 (2.4); 336 (12); 19 (12) | 15 (4.0); 6,488 (44); **7.4** (0.2) | 23 (1.4); 5,997 (41); **17** (0.3) | 2,458 (5.8); 8,847 (38); **639** (0.9) |

At 750,000 the quiet run answered 682,000. In the three quieter runs of [the generator's own test](load-generator.md#what-each-change-gained) the p99 at 600,000 was 12, 49 and 19.
The old generator had given 87 to 522 for `silent`, on a quicker day. A survivor is so near its limit that a tenth of the machine's speed is the difference.

## The survivors are over their capacity

A survivor has 26.7 µs for an operation. Three nodes of four cores that were offered more answered 410,000 to 444,000 a second, at 25.6 to 28.1 µs. The takeover also leaves about 70 ms of arrivals to catch up on.
The p99 allows 300 ms of arrivals to be late, so that must be done in a quarter of a second, which takes about a fifth to spare: **21 µs an operation.**

A profile of one saturated node with three cores and one copy, on the shared machine, at 25 µs an operation:

| | Share | |
|---|--:|---|
| `sendto` | 42% | Half is the client's side of TCP, which loopback runs on the sender's core |
| `recvfrom` | 11% | |
| Timers | 6% | Mostly the clients' delayed ACKs, which loopback also leaves here |
| `epoll_wait`; entering and leaving calls; the scheduler | 4%; 3%; 2% | |
| **The kernel** | **68%** | |
| The engine | 14% | With no followers |
| The front, the queues and the inbox | 17% | A third is misses on the session, the socket and shared words |

The kernel's profile is flat. No function has over 7%, and the largest are the first touches of a socket, a file and an epoll item. A node's 8,000 connections take over 40 MB at their two ends,
and each is used once in 53 ms, so it is never in the cache.

**The roofline.** A C server with one thread, which reads each request and answers it 2 ms later, took 7.0 to 13.3 µs on the shared machine, with a median of 9.6, and without its timers. It had one client process, where a node has eleven.
With each socket given one of three treatments within one process, Reno took 0.96 of BBR's time in each of six runs, and io_uring with fixed files 0.94 to 1.00.
Neither overlaps the misses, and containers refuse io_uring, so neither was built.

The kernel's 68% of 27 µs is 18. So 21 µs leaves 3 for the front, consensus and the disk, which take 9 today. **On this machine's loopback, with a packet for each request, no change to the node's own code is likely to reach the peak's number.**
What could is fewer packets for an operation, cores that are not shared, or clients on other machines, whose half of TCP the node would not run.

The peak has a second limit. The top register's owner gets its 100,000 and a fifth of the rest, which is 170,000 even with no fault. [Detours](detours.md) carried that before the freeze, at a p99 of 9 to 19. But a call goes round only while its client
has an idle connection to the owner. Once all are busy the detours stop, and after the thaw that node alone stayed full while the others used 2.4 to 2.7 cores.

## Small gains on the socket path

Whole runs could not tell 3% apart: the same build answered 410,000 to 460,000 a second. So switches were flipped each second within one run, on three nodes of four cores, with 24,000 connections and a closed loop of 4,000 callers.
Each figure is the median and the range of 15 seconds' rates, each over that of the nearest earlier second without the switch, from three runs.

| Change, by itself | Rate | |
|---|---|---|
| **A worker takes up to eight sockets from a queue at once**, and prefetches them together | **1.04** (0.98 to 1.11) | Kept |
| Each socket has a home with one worker, which reads it and mostly writes its reply (06159958, removed in d0d9922d) | 1.02 (0.96 to 1.08) | It needs a queue for each worker, and a rule for taking another's |
| The front adds to its shared load once in 64 visits | 1.01 (0.98 to 1.08) | Every limit on requests would become inexact |
| Prefetch the next socket's session | 0.99 (0.96 to 1.04) | |
| The last three together | 1.03 (0.98 to 1.07) | |

We expected most of homes, on the guess that the reply found the socket in another CPU's cache. But half of a reply's misses are in the client's socket, and the request has lain for milliseconds by then.
In whole runs, a home that follows whoever last read the socket did no better than a fixed one. Joining Go's heap into huge pages on such a node could not be told from the noise.

The kept change takes several sockets only while those of its turn have been quick, since eight deep pipelines would make a turn of milliseconds. As built, in turn with its parent, for 3 to 6 s a run.
The host stole up to 14% in the first round, and more from the parent, so go by the other two:

| | Before | After |
|---|---|---|
| That closed loop, thousands a second | 335, 401, 393 | 370, **424, 437** |
| `noise`: p99, ms | 21.9, 10.8, 10.0 | 12.5, 9.1, 10.2 |
| `rush-2` | 6.2, 5.1, 5.0 | 6.3, 5.0, 4.7 |
| `pipelined` at 1.5 million | 21.8, 9.7, 7.9 | 13.2, 8.2, 6.8 |

**Left to try.** At 330,000 a second, or four fifths of those nodes' capacity, slices of 250 µs with a quarter of the gap gave a p99 of 7.0, 6.3 and 6.5 ms against 7.4, 8.4 and 7.4. A request waits for a turn at each of its hops.
What that costs at saturation, on two cores and at light loads was not measured, so it was not kept.
