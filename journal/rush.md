# The rush's tail

## The problem

On two cores a node, 8df9e75 kept up with the rush but had a p99 of 34 to 317 ms. The nodes are 87% busy there, so every wait inside a node, and every pause of one, shows.

Runs are five nodes on a 32-CPU virtual machine, with 2 million registers, 40,000 connections and 300,000 operations a second. One generator timed all builds, and no answer was wrong.
The host's speed drifts by more than most changes gain, so variants were **switched each second within one run**, by a throwaway build. Those figures are for single seconds, in ms.

## Each change by itself

Two cores a node, no steal, four seconds of each.

| | p50 | p99, least and most |
|---|--:|--:|
| All four changes | 2.0 | 2.9, 3.7 |
| Without [commits by the worker](commits.md) | 2.5 | 3.9, 5.8 |
| Without reading input before writing replies | 2.2 | 3.4, 5.8 |
| With [pacing on loopback](saturation.md#no-pacing-within-one-machine) | 2.1 | 3.0, 3.7 |
| Without [detours](detours.md), which matter only while a node is behind | 2.1 | 3.0, 4.7 |
| None of them | 3.0 | 5.9, 8.4 |

**Input first** holds only while at most 256 replies wait. Otherwise an overloaded node would keep taking requests whose replies come too late. Offered twice its closed-loop peak of 337,000 a second,
the cluster answered 454,000 and was back to normal in a second (one run).

**Fewer steps while sockets wait.** An earlier trial of these changes without detours had been much worse than none, in two runs of three. Each of them shortens a wait by making steps, frames and commits more frequent,
and those cost the same whatever their size: 28 to 29.5 µs an operation against 27.3 to 29. That is probably enough to tip the busiest node over, though that collapse did not come back here.
So while over 32 sockets wait, the driver now serves them for a whole time slice between steps. A closed loop without detours then carried 3, 9 and 15% more, on hosts that were busy.
In the rush it saved 0.7 µs, with the same p99. Doing so whenever any socket waits carried a little more still, but added 0.4 ms to the median.

## Pauses

A watchdog took the stack of every step that had lasted 4 ms.

| Cause | Remedy | Result |
|---|---|---|
| The table of lanes doubled, up to 12 MiB of untouched heap at once. Most runs had a wait of about 45 ms in their first seconds. I had blamed the balancer, or a delayed ACK. | It grows in segments of at most 48 KiB. | It was in none of the last 45 stacks of a run of 140 s, which began in the preload. |
| The first touch of a huge page takes 0.25 ms where the host has backed it, and 8 to 15 where it has not. Another thread did it, but on a pinned worker's CPU, once a second. | Where a touch has been slow, an arena that grows slowly gets small pages. | With 2 to 3% of steal, a p99 of 17 against 381, in one run each. On a backed host, small pages cost about 0.5 ms of p99, so they are not used there. |
| Four messages of each batch escaped to the heap. | They are built in place. | A heap profile of 5 s of a steady rush has no sample. The collection that Go forces every two minutes probably explains two seconds of 140 with a p99 of 13 and 14. |

Reserving memory at the start would avoid the touches too, but no one knows how much. Shorter steps for the slot report and for tidying were planned, and not kept: those steps took 60 to 240 µs on average, and hardly ever 1 ms.

## What did not help

On four cores, each of these left the p99 within the spread of the unchanged build, which was 2.3 to 3.4: a driver that leaves clients' sockets to the others; no rests (11 µs more CPU); spinning in place of
sleeping (26 more); no timer slack; frames before the commit; rests that are not staggered; no yields. Under noise, neither did those that were tried, nor replacing an absent driver after 0.5 ms.

## Large writes beside small ones

Beside 100 MB/s of rewrites, the small registers have a p99 of 10 to 37 ms, against about 3. All five nodes share one disk, and write about 1 GB/s to it.

| | p99 |
|---|---|
| Large commands borrow their buffers, against not (three runs each, 0.5 to 3.6% of steal) | 21, 37, 11 against 91, 21, 14 |
| A quarter of the carry, against all of it (seconds of one run) | 6.6 to 8.6 against 10.9 to 11.3 |

The buffers were half of the garbage, and their gain is within the noise. Carrying less is a real gain, but the file would grow to over five times the live data, and the reserve for a full disk counts on less. It was not kept.
The cure is probably to keep large parts out of the commits that small writes wait for. [carry.md](carry.md#small-registers-beside-large-ones) has the later work.

## Where it stands

| Load | p99 of each run | Target |
|---|---|---|
| Two cores, 8df9e75 | 220, 47, 54 | |
| Two cores, before the change to fewer steps | 8.5, 6.6, 4.3; 28 to 29.5 µs | 5, and 24 µs |
| The same without detours | 8.7, 70, 4.7 | |
| The same with each client on one node | 67, 54, 5.9 | |
| Two cores, 32 s with and without that change | 4.8; 27.4 µs | |
| Four cores | 2.9, 3.3, 3.7 (with variants mixed in); 4.9 with 2.7% of steal | 3 |
| Four, each client on one node; TLS | 4.3; 3.5 | 3 |
| Four, under noise | 9.5; 11.4 with 1.8% of steal | 10 |
| Four, spread writes | 4.9 | 5 |
| Four, pipelined | 6.1 and 10.3 at 1 million a second, and it falls behind at 1.5 | 10 at 3 million |

The first runs of the first two rows had 5.3 and 1.7% of steal. No run lasted ten minutes.

**CPU.** Of the busy time in a profile on two cores, clients' sockets take 52% in the kernel: sending 41, receiving about 7, and epoll 4. The engine's steps take 19%, frames to peers 5 and commits 4.
So 28 µs is 14.5 of sockets, which neither io_uring nor any setting has lowered, and reaching 24 means taking 30% off all the rest. [pair.md](pair.md) took it to 25.7.

**Noise.** The driver is in a step for 45% of the time, so bursts that take a tenth of each CPU stop the engine for 4.5% of it. One burst of 4 ms and the backlog behind it come to about 8 ms.
Only a cheaper step would lower that.

## The roofline

The floor was measured with a prototype that has only the steady state: real sockets, five copies, a synced majority before each reply, and receipts, but no failover, forwarding, limits or TLS.
It runs counters only, with the hot ones spread evenly from the start, so it is an upper bound on what a product could do. It is not in this repository.

It ran in turn with our builds, on one 32-CPU virtual machine that ran nothing else, under the same generator: 300,000 a second, 40,000 connections, 2 million registers, 10 s. Each cell has three runs.

| Row | Build | p50 | p99 | µs an operation | Steal, % |
|---|---|---|---|---|---|
| Two cores | Prototype | 2.3, 2.2, 2.0 | 3.9, 3.3, 3.0 | 21.8, 21.6, 20.2 | 0.6, 0.2, 0.1 |
| | 628a130 | 4.8, 2.3, 2.0 | 17.5, 4.0, 3.6 | 29.2, 27.3, 26.4 | 5.9, 0, 0 |
| Two cores, in a later series | Prototype | 2.1, 2.0, 2.1 | 3.1, 3.0, 3.2 | 21.0, 20.4, 20.9 | 0.1, 0, 0.1 |
| | With [the pair](pair.md) | 2.2, 2.2, 1.8 | 3.7, 4.0, 3.3 | 25.8, 25.7, 24.9 | 0, 0, 0 |
| Four cores | Prototype, with the pacing of two cores | 2.7, 1.9, 1.8 | 5.9, 3.1, 2.5 | 26.0, 26.7, 25.2 | 5.4, 0.7, 0 |
| | Prototype, with turns twice as often and no gap between commits | 1.9, 1.6, 1.3 | 4.8, 3.1, 1.9 | 32.2, 33.0, 31.9 | 2.9, 1.3, 0 |
| | 628a130 | 3.1, 1.8, 1.7 | 9.3, 2.9, 3.0 | 38.4, 39.0, 38.4 | 10, 0.1, 0 |
| Four, under noise | Prototype, with the pacing of two cores | 2.3, 1.8, 1.7 | 7.7, 6.0, 5.8 | 25.3, 25.1, 23.8 | 3.2, 0.3, 0 |
| | 628a130 | 2.5, 2.1, 2.0 | 10.3, 9.2, 8.8 | 36.1, 36.2, 35.7 | 2.7, 0, 0.1 |

- **With no steal the prototype meets every target, so it excuses no miss.** We then meet the targets for p99 too, on four cores only just. We miss 24 µs by 7%, and cost 23% more than the prototype.
- With 0.7% of steal or more, the prototype misses 3 ms on four cores as well. A run with steal says more of the host than of either build.
- Our sockets cost what the prototype's do. The difference is the engine, 6.3 µs against about 1.3, and the front.
