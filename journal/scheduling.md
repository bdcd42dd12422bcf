# Where the rush's tail comes from

The loops, naps and seats described here have since been replaced: see [workers.md](workers.md).

## The problem

`v0.1.0` (7b7b6a5) is the baseline for all comparisons. The first full rush, shortly before it, gave right answers with a p50
of 2.5 to 4.8 ms and a p99 of 44 to 49 ms, against a target of 5 ms. Each node used 2.6 of its 4 cores, and the protocol core
was only a sixth of that.

All runs here are 5 to 15 s, on a 32-core virtual machine whose host was shared. The same build's p99 ranged from 5.8 to
24 ms within ten minutes as the host's load changed, so only large or repeated differences count.

## What it was

| Cause | How we knew | Change | Effect |
|---|---|---|---|
| The kernel ran two of the generator's workers on one core while others idled. | The generator's own lag was 5 ms at p99, about one kernel tick. | One core for each worker (c426374) | Lag 0.17 ms |
| All disk interrupts land on the last core, which had a worker on it. | p99 was 4 to 9 ms on tmpfs and 45 to 53 ms on the disk. Yet five writers alone on that disk had a p99 of 0.4 to 1.5 ms, at 140 MB/s. | Measure with that core left free | 6 to 9 ms on the disk |
| A report of all slots, once a second, held the core for 5 to 7 ms. | A log of slow steps | Report 512 slots in a step | Those steps are gone. |
| A thread whose commit had finished waited for the next tick. | Slow commits took 6 to 8 ms and ended on multiples of 4 ms. | Time slices of 0.1 ms; a third Go processor on two cores | On two cores at 500,000/s, p50 3.7 to 2.7 ms. No clear effect on four. |
| Collapsing the heap into huge pages as it grew | It took 12% of a node's CPU, and the first seconds after the preload had a p99 of 30 to 170 ms. | Advise the range in advance, and touch it ahead of the heap | Those seconds: 7 to 35 ms |

## What did not help

Commit 8a36dac has all of these behind `X_*` variables. Single runs at 300,000/s on 40,000 connections:

| Variant | p50 ms | p99 ms | CPU µs an operation |
|---|---|---|---|
| **Two client loops, no pacing** (three runs) | 1.9 to 2.2 | 5.8 to 8.0 | 44 |
| Three loops, six processors | 2.4 | 7.8 | 49 |
| The same, with steps at least 150 µs apart | 2.4 | 6.6 | 45 |
| Two loops, paced, short slices | 2.7 | 8.9 | 45 |
| Client loops always drive the core | 3.3 | 12.9 | 44 |
| Client loops spin for 200 µs before they sleep | 2.8 | 11.6 | 50 |
| Both | 2.8 | 10.6 | 50 |
| Each loop on a thread of its own | 9.4 | 62 | 41 |
| And on a core of its own | 4.7 | 22 | 42 |

The control beside the last two had a p99 of 24 ms, so they are undecided rather than refuted.

Pacing halved the frames between nodes, from 34,000 a second to 17,000, and saved no CPU. Every stage batches by what is
waiting, so time that one saves is spent by the others on smaller batches. For the same reason CPU for each operation says
little below saturation.

## The profile after that

One node of the rush, 2.6 cores:

| Share | Work |
|---|---|
| 32% | System calls on client sockets, nine tenths of it in `sendto`, which on loopback includes waking the client |
| 19% | System calls on peer sockets |
| 13% | Go's scheduler |
| 17% | The protocol core, with its registers |
| 7% | The disk |

Threads also wait 0.24 s in every second for a core, and a trace shows goroutines waiting about 1 s a second for a thread.

[Reading the peers from the step](peer-links.md) followed from this.

## Naps and seats

That alone saved no CPU: the steps became smaller. The rest came from how the loops sleep, and where they wake.

- **Naps.** A goroutine that sleeps in Go's poller wakes two threads. A busy loop now waits in `ppoll` for up to 2 ms without telling
  the scheduler, and the node has a spare Go processor for everything else.
- **Seats.** Naps cut the median and doubled the p99. `perf sched` showed why: 20 times a second a loop waited 1 to 4 ms behind another
  on one CPU, while other CPUs idled. This kernel packs threads, and does not enforce short slices between ticks. So each busy loop
  is confined to its own part of the node's CPUs.

Commit 7334ff4 has the variants behind `X_*` variables. Clients that stay on one node, 300,000/s, 300,000 registers, three runs of 6 s in turn:

| Variant | p50 ms | p99 ms | CPU µs an operation |
|---|---|---|---|
| Reader goroutines (6a91ecf) | 3.6, 3.9, 2.9 | 10, 8.8, 5.6 | 45 |
| The step reads, no naps (an earlier series) | 2.7, 2.6, 2.4 | 7.6, 6.8, 6.4 | 46 |
| Naps | 2.4, 2.3, 2.0 | 14, 18, 11 | 44 |
| Naps after 150 µs of spinning (the earlier series) | 2.1, 1.9, 1.6 | 9.6, 12, 9.0 | 54 |
| Naps, and a yield after every sixth call on a socket | 2.6, 2.4, 2.2 | 39, 39, 30 | 43 |
| Naps, and a call that makes the kernel check the slice | 2.9, 2.2, 2.0 | 31, 23, 21 | 44 |
| The same with three client loops | 2.7, 2.4, 2.2 | 10, 11, 7.6 | 46 |
| **Naps, and a CPU for each loop** | 2.0, 1.8, 1.7 | 10, 4.4, 3.6 | 45 |

Yielding removed the long waits from the kernel's trace, and made the tail worse: two loops then share one CPU evenly, and stay there.

Fixed pinning would be a bad default on a shared machine. So a loop takes its seat only while the node is busy, gives it up if it
waits there for 30% of 1.5 s, and takes none under a CPU quota.

**What seats cost.** A collection's worker now seems to share a CPU with a loop that cannot move away. The same load on 2 million
registers, three runs of 12 s in turn:

| Build | p50 ms | p99 of the median second | p99 of the run | p99.9 |
|---|---|---|---|---|
| 6a91ecf | 3.1, 3.0, 3.3 | 6.2, 5.5, 6.4 | 6.8, 6.0, 6.5 | 16, 10, 11 |
| **3da431a** | 1.7, 1.9, 1.9 | 4.4, 3.6, 3.6 | 6.2, 10, 4.3 | 26, 29, 26 |
| The same with `GOGC=off` | 1.8, 1.9, 1.7 | 6.1, 3.1, 3.0 | 6.2, 3.2, 3.2 | 12, 4, 5 |
| All other threads on the committer's CPU (a rough trial, not kept) | 1.8, 1.7, 1.8 | 6.7, 3.3, 3.6 | 7.4, 5.6, 4.3 | 46, 27, 16 |

Through a kill, the longest wait was 163, 52 and 82 ms against 56, 107 and 58, and the worst second's p99 was 59, 47 and 57 ms
against 39, 48 and 16. In these short runs the heap is still growing, so collections are frequent.

**Loops now roam while the collector marks**, which takes 50 to 120 ms of one core for a heap of 450 MB. Clients go to owners here, in
three runs in turn. The host favoured the second build, with 2 to 16 s of steal against 18 to 150, so the gain is less sure than it looks.

| Build | 35 s: p99 | p99.9 | Through a kill: longest wait | Worst second's p99 |
|---|---|---|---|---|
| Seats throughout (568b689) | 27, 5.9, 4.8 | 47, 20, 17 | 109, 120, 116 | 73, 61, 91 |
| **Roaming** | 4.5, 5.1, 2.9 | 16, 43, 14 | 48, 62, 58 | 17, 20, 18 |

Lowering the priority of all other threads was not built: without privileges it cannot be undone, and a loop may later run on any of them.

Roaming has not cured it. With `GOGC=10`, each node collects every 3 s. One quiet run of 25 s each:

| Build | p50, p99, p99.9 in ms | Worst second's p99 |
|---|---|---|
| Reader goroutines, no seats (2102099) | 1.6, 5.1, 11 | 14 |
| d88fcad | 1.0, 8.1, 21 | 15 |
| The same with two more Go processors | 1.0, 9.6, 24 | 17 |

So a collection still costs more than it did without naps and seats. [pauses.md](pauses.md) has what was done about that.

**A second try at cache misses gave nothing.** Loading records ahead of the carry's walk, with a decoder that moves an offset and not a
slice, measured 4.2 to 6.1 µs a request in the rig against 4.4 to 6.5. That is within the noise, and it was not kept.

## Nodes that share a machine

Without pinning, the rush's p99 was 151 to 206 ms. Each node started eight client loops, as if it had all 32 cores. On ten cores,
`perf sched` showed each of the generator's workers interrupted 2,000 times a second, when it needs most of a core. Two loops a node
gave 31 to 44 ms, and turning the collector off gave nothing.

So a node has at most four client loops, local clusters tell each node its share, and `regrid bench` pins by default. Its default run
then had a p99 of 15, 5.3 and 13 ms, with 8, 5 and 26 s of steal. [Performance](figures-8df9e75.md) has what is left without pinning.
Seats for unpinned workers (d4e16c5) made that 65 to 247 ms, and were removed.

## Cache misses

In `BenchmarkOperations`, five cores in one goroutine, the top of the profile was single loads: a slot, its bucket, the
index, the record. Each needs the one before, and each message is for another register. The core now looks at 32 messages
before it handles any, and loads one level for all of them at a time (e535306). The same commit finds a register's parts by
place and not in a map.

| Sum over five nodes, on a busy machine | Before | After |
|---|---|---|
| A request of the rush | 6.7 µs | 5.5 µs |
| A write to any of 2 million registers | 28 µs | 12.8 µs |

The second pair is not like for like: the later run started with fewer receipts. The profile is now flat. One goroutine runs a
node's whole core, so spread writes stop at about 300,000 a second. Splitting the slots over two cores in a node is the next step.

A later profile of a node under spread writes put 6% in repacking buckets, one miss for each record. Five nodes of two cores on tmpfs,
runs of 4 s in turn, in thousands a second as median (range):

| Variant | Five runs | Seven more |
|---|---|---|
| Before | 290 (280 to 310) | |
| **Repack from one copy made in order, and load two more lines ahead** (4aff9b6) | 317 (308 to 347) | 315 (301 to 328) |
| And the heap's first 48 MB, where the slots lie, in huge pages | 340 (320 to 349) | 328 (316 to 339) |
| Or built with a profile (`-pgo`) | 332 (300 to 348) | |

The last two were small trials, and are hardly outside the noise. Huge pages from the start would cost every idle node that memory. The
second series collapsed them once the heap had grown, which can hold up the core once for each page. A profile would have to be kept fresh.

## The misses against Valkey

Profiles of one two-core node, which uses 1.2 to 1.3 cores in both:

| Load | Where the time goes | Next idea |
|---|---|---|
| Spread writes | The core's step is 76%: loading slots and records 13%, storing them 12%, answers 7%, carrying 5%. It is one thread, and it is full. | Two cores of consensus in a node, each with half of the slots |
| Pipelined rush at 700,000/s | System calls 37%, half of them on peer sockets; handling frames 28%. The p99 is set by waits for a thread, and by collections. | Poll the peers from the step, since done |

A third processor cut that p99 from 20.5 to 9.3 ms at 500,000/s, together with the other changes, and cost a fifth more CPU.
One register with many callers was not profiled.

## Wrong guesses

- We blamed the disk for the 45 ms tail, and nearly rewrote how the file grows. It was the generator's core.
- We blamed the garbage collector. With it off, the p99 was no better on four cores. On two it does cause spikes, and
  with seats on four as well.
- We took the reader goroutines for most of the tail. Removing them moved the median; the tail was the kernel's choice of CPU.
- We expected spinning to trade CPU for latency. The kernel wakes other threads onto the spinning core, so it cost both.

## The peers again

The same script at ce6df9f and, some hours later, at d88fcad. Valkey did not change, so its figures show how much the host did. The fall
in the pipelined ratio was real: see [pauses.md](pauses.md#the-pipelined-rush).

| A second: regrid, Valkey | ce6df9f | d88fcad | a797455, on another day |
|---|---|---|---|
| One register | 616,000, 239,000 | 575,000, 196,000 | 795,000, 287,000 |
| Spread | 413,000, 330,000 | 252,000, 220,000 | 447,000, 406,000 |
| Pipelined | 462,000, 200,000 | 357,000, 200,000 | 924,000, 238,000 |
| Unpipelined | 147,000, 15,400 | 124,000, 13,000 | 269,000, 16,900 |
