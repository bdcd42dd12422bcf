# Where the rush's tail comes from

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

## The profile now

One node of the rush, 2.6 cores:

| Share | Work |
|---|---|
| 32% | System calls on client sockets, nine tenths of it in `sendto`, which on loopback includes waking the client |
| 19% | System calls on peer sockets |
| 13% | Go's scheduler |
| 17% | The protocol core, with its registers |
| 7% | The disk |

Threads also wait 0.24 s in every second for a core, and a trace shows goroutines waiting about 1 s a second for a thread.

**Next idea:** poll the peers' sockets from the step itself, in one epoll set, with no reader goroutines. That removes a
wake-up from each frame and most of the scheduler's share.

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

## The misses against Valkey

Profiles of one two-core node, which uses 1.2 to 1.3 cores in both:

| Load | Where the time goes | Next idea |
|---|---|---|
| Spread writes | The core's step is 76%: loading slots and records 13%, storing them 12%, answers 7%, carrying 5%. It is one thread, and it is full. | Two cores of consensus in a node, each with half of the slots |
| Pipelined rush at 700,000/s | System calls 37%, half of them on peer sockets; handling frames 28%. The p99 is set by waits for a thread, and by collections. | Poll the peers from the step |

A third processor cut that p99 from 20.5 to 9.3 ms at 500,000/s, together with the other changes, and cost a fifth more CPU.
One register with many callers was not profiled.

## Wrong guesses

- We blamed the disk for the 45 ms tail, and nearly rewrote how the file grows. It was the generator's core.
- We blamed the garbage collector. With it off, the p99 was no better on four cores. On two it does cause spikes.
- We expected spinning to trade CPU for latency. The kernel wakes other threads onto the spinning core, so it cost both.
