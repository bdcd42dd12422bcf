# A pool of workers, and who drives the engine

## The problem

At cc079a9 a request passed a client loop, the node loop and a committer, each one thread. A node could put only half of its cores to
client sockets, and a stolen CPU under the node loop stopped everything. The rush fell seconds behind on two cores a node. About 750 lines
(naps, seats, roaming, time slices, ballast, huge pages for Go's heap) made up for that shape and for each other; see
[scheduling.md](scheduling.md). They were deleted together in ab7f290, since the table had left Go's heap, and none was measured alone.

Runs are `regrid bench` with five nodes on a shared 32-CPU virtual machine, 3 to 5 s after a warm-up, every answer checked. **Each figure is
one run.** The rush has 40,000 connections, and mostly 200,000 registers to save time. "Steal" is seconds over all CPUs, set-up included.
With four cores a node, 11 are left for the generator, whose own p99 lag at 300,000/s is 2 to 7 ms. So most comparisons are at 200,000/s.

## What stayed the same throughout

Workers share one edge-triggered epoll. Sockets that need attention wait in shared queues, links first, then replies, then new input, and a
worker takes one at a time. So a stalled worker holds one socket, not a batch, and no worker ever waits for a lock that is held across a
system call. An event can come for a socket that another worker holds: it is left in the socket's word, and the holder looks there last.

## Who runs the engine

Four cores a node, 200,000/s. Noise takes each server CPU for a tenth of the time, in bursts of 4 ms.

| | Step, µs | p50, p99 in ms | p99 under noise | CPU µs an operation | Steal |
|---|--:|--:|--:|--:|--:|
| cc079a9 | | 1.8, 4.2; 1.6, 5.8 | 14.8 | 61 | 4 to 9 |
| Whichever worker gets the lock; rests of twice the usual turn (bc0b92d), pinned | 101 | 2.3, 3.7 | 9.5 | 60 | 5 |
| The same, not pinned | 129 | 4.8, 16.5 | 10.2 | 54 | 45 |
| Whichever; a gap of 250 µs from a load of one core (052e8f8) | 155 | 3.9, 6.3 | 12.2 | 42 | 9 |
| The same with 500 µs | 206 | 5.2, 8.0 | 12.3 | 37 | 4 |
| Whichever; the gap follows the busy share (00fe674) | 133 | 3.4, 6.9 | 12.5 | 55 | 13 |
| The same with no gap | 138 | 3.6, 12.9 | 23 | 70 | 37 |
| **One driver while it keeps up (85bdf3a)** | **63** | **1.9, 3.4; 1.8, 3.2** | **9.6** | 57 | 1 |
| The same with 150 µs for 400 | 60 | 2.0, 4.6 | 9.4 | 64 | 2 |

The plain pool doubled the median. Timing the steps at three gaps showed why: about 76 µs of each did not depend on its size. A step that
moves to another CPU finds none of the engine in the cache. So the driver now stays, and is replaced only when it is idle or has been absent
for 1 ms. It changed 5 to 15 times a second in the rush. Spread writes, which the engine bounds, show the same:

| Four cores a node, 8,192 callers | Writes a second |
|---|--:|
| Whichever worker gets the lock | 452,000 |
| A worker stays only while the engine is behind | 500,000 |
| **One driver** | **702,000** |

## Pacing

One rule covers both ends: the gap between turns is 400 µs times the square of the workers' busy share. One caller waits 0.72 ms, against
0.69 at cc079a9. Rounds and commits need no timers of their own, since a step closes a round and a commit waits for a step.

Pacing is worth less than we expected. Where cores are spare it trades waiting for CPU that no one needs (rows four and five above). On two
cores the workers never rest, and batches form by themselves: gaps from 0 to 600 µs all gave 26 to 29 µs an operation.

A step is bounded by time, not by count. With 2,048 requests a step, each peer got as many accepts from four owners, and steps took 21 ms.
With 0.5 ms of requests they take 1 to 2 ms.

## Why a long burst sets the p99

With bursts of 20 ms the p99 is 23 ms, and the median does not move. In two seconds one node had five steps that took over 16 ms. That is
5% of the time, and what chance predicts: the engine is in a step for 40% of the time, and its CPU is away for a tenth. Workers that were
stalled elsewhere (18 turns) did no such harm. So it is the stalled step, and no arrangement of threads cures it: the p99 escapes only if the
time in steps, times the stolen share, is under 1%. That needs an engine four times cheaper, or shards, each of which stalls less often.

## Sleeping

| Idle node | Share of a core |
|---|--:|
| Two cores, cc079a9 | 2.6% |
| Two cores, workers block in an ordinary system call (ab7f290) | 7.9% |
| Four cores, cc079a9 | 1.6% |
| Four cores: 2 ms in the kernel, then Go's poller (152f316) | 2.0% |
| **The same, pinned** | 3.0% |

The ordinary call was meant to end naps. But Go's monitor thread takes the processor from any goroutine that has not been through the
scheduler for 10 ms, and then polls every 20 µs for a while. That was 6.3% of a busy node. It is now 0.2 to 0.7%: waits under load bypass the
scheduler, and workers and the committer yield every 7 ms. So a short wait in the kernel is still there, without the old guessing about load.

Pinning also came back, as 15 lines with no state: a worker for each CPU, only if the node has as many workers as CPUs. On three nodes with
like steal, 111 of 11,000 rests overran by 1 ms without it, and none of 15,000 with it. The median was 2.5 against 1.5 ms.

## Where it stands

| Rush at 300,000/s | p50, p99 in ms | µs an operation | Generator's lag | Steal |
|---|--:|--:|--:|--:|
| Two cores a node | 5.5, 13; 5.6, 32; 6.2, 124 (2 million registers) | 29 | 1.0 to 1.2 | 1, 9, 2 |
| Three | 2.6, 5.3 | 34 | 1.1 | 0.5 |
| Three, cc079a9 | 7.5, 56 | 32 | 1.4 | 0.5 |
| Four, 2 million registers | 2.4, 12 | 40 | 2.8 | 1 |
| Four, under noise | 3.4, 14 | 37 | 3.0 | 0.4 |

Two cores carry the rush, with no headroom: they are 87% busy on average, so the busiest node sets the tail. Of their 29 µs, writing to
clients takes 13.7, reading 2.5, the engine 4.2, the front 2.7, the queues 1.7 and the disk 1.3. The target of 24 µs and 5 ms is missed.

## What did not help

- Letting the committer run the step that follows its commit (`X_STEP` in 152f316): one caller waited 0.74 ms against 0.72.
- Prefetching a connection's state while the kernel reads (6b20b72). The queues' and the front's share went from 18% to 16%, which is
  within the noise. Taking cache misses out of the queues' lock, in the same commit, halved the time in Go's scheduler.
- A kernel time slice of 100 µs for the committer, no timer slack for the workers, and other gaps. Three runs of 5 s each on a quiet machine, in the
  rush with 500,000 registers. The best of them gains 0.15 ms at the median and nothing at p99, so none was kept.

| Cores a node | Change | p50, ms | p99, ms | µs an operation |
|---|---|---|---|--:|
| Four | None | 2.1, 2.1, 2.1 | 3.4, 3.0, 3.1 | 39.5 |
| Four | Slice, no slack | 2.0, 1.9, 2.0 | 3.5, 2.7, 3.0 | 40.3 |
| Four | The same, and a gap of 150 µs | 2.1, 2.1, 2.2 | 3.5, 8.8, 4.5 | 45.7 |
| Two | None | 4.4, 3.3, 3.8 | 14, 8.2, 9.3 | 27.3 |
| Two | Slice | 3.1, 4.7, 3.7 | 7.3, 18, 7.8 | 27.9 |
| Two | Slice, no slack, a gap of 700 µs | 4.6, 3.1, 4.2 | 14, 7.2, 11 | 26.5 |

A profile of the rush on two cores has the kernel at 72% of the busy time: sending replies 44%, which includes the client's half of TCP on loopback,
receiving 8%, and the clients' delayed acknowledgements 5%. The engine's steps are 17%. So no gain in Go's code alone reaches 24 µs with room to spare.
