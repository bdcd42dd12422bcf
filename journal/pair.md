# Two workers divide their work by kind

## The problem

On two cores a node the rush cost 26 to 27.5 µs an operation on a quiet host, of the 33 that there are, and over 30 on a busy one. A host that is a fifth slower thus puts a node over its capacity.
The [prototype](rush.md#the-roofline) takes 21.

The profile is flat, and mostly cache misses. Of 30 µs at 250,000 a second, writing replies took 12.1, reading 2.0 and epoll 1.3, each within 0.9 of the prototype's.
The engine took 6.3, the front and the queues about 2.6, frames to peers 2.0 and commits 0.9. Both workers did a little of everything, so a request's socket, session and call moved between the cores up to four times.

Runs are five nodes with 40,000 connections, and no answer was wrong. Variants were switched each second within one run, by a throwaway build, and the figures are medians over seconds.
"Quiet" is a 32-CPU virtual machine that ran nothing else, at 300,000 a second and 2 million registers. "Shared" is a like one beside other work, with 500,000 registers. Waits are in ms.

## What was kept

In a pool of two, the driver reads all input and steps, and the other worker, its helper, writes the replies. Each is about half of the work.

| Change | Evidence |
|---|---|
| The driver reads alone while it keeps up. It calls the helper through a futex, since a wait in epoll would end at each new request. | Quiet, six runs: 0.9 to 1.6 µs less in each, the same p99, and up to 0.2 more at the median. Shared, at 240,000 a second: 33.2 µs became 31.3, and the median 2.3 became 2.0. |
| The helper reads too if the driver is absent, or is behind while no reply waits. | With no such way out the driver became the bottleneck: in a quarter of the seconds the p99 was over 189, against 22. |
| Under a backlog the helper keeps to the replies, and the driver writes them for 0.2 ms a turn, not 0.5. | A closed loop of 3,000 callers, in the table below. Without this the split ended just when a node needed it. |
| Spare calls pass between workers in chains of 32, and the next is prefetched. | Between two profiles, taking and returning a call fell from about 0.45 µs to 0.2. That is too little to see in a run. |

| Closed loop, thousands a second | Shared, busy | Shared, calm |
|---|--:|--:|
| Before | 375 | 738 |
| Only the shorter slice | | 754 |
| Only the driver reading | 389 | |
| That, and the shorter slice | | 753 |
| That, and the helper keeping to replies, with the long slice | 380 | |
| **All three** | **428** | **766** |
| The same with 0.06 ms | | 747 |

Each column is one run, so only the first and the bold row are far enough apart to trust. The two builds were then run in turn, three times, on the quiet machine with at most 0.1% of steal:

| Two cores a node | Before (4caff6a) | After |
|---|---|---|
| The rush: µs an operation | 27.0, 26.2, 27.6 | **25.8, 25.7, 24.9** |
| … p99 | 3.7, 3.5, 4.2 | 3.7, 4.0, 3.3 |
| … p99.9 | 4.4, 4.4, 5.4 | 4.9, 5.3, 4.4 |
| Each client on one node: µs | 27.7, 27.2, 27.4 | 25.8, 25.8, 26.0 |
| … p99 | 5.8, 4.9, 5.4 | 5.1, 5.0, 5.0 |
| 3,000 callers, unpipelined: thousands a second | 423, 415, 442 | **452, 521, 481** |
| Pipelined spread writes: thousands a second | 733, 857, 768 | 817, 778, 841 |
| One caller: p50 | 0.60, 0.57, 0.58 | 0.60, 0.56, 0.57 |

### On a busy host

A helper that leaves the input alone might make a stalled driver cost more. Two runs on the shared machine hinted at that, with a p99 of 18 against 15.5, and 42.5 against 39, but their generator lagged by 6 ms.
On the quiet machine, with 500,000 registers and `scripts/noise` on the nodes' CPUs, it did not. These are the p99 of three runs, with 6 s of each variant in each.

| Noise | Before | The pair | The helper reads after 0.6 ms, not 1 |
|---|---|---|---|
| A tenth, in bursts of 4 ms, at 240,000 a second | 11.7, 10.1, 8.5 | 11.7, 8.5, 8.2 | 10.9, 8.9, 8.0 |
| A quarter, in bursts of 8 ms, at 180,000 a second | 26.7, 22.5, 26.6 | 23.4, 23.2, 25.2 | 23.0, 25.7, 26.7 |

Under the heavier noise the median was 0.2 to 0.4 higher with the pair.

## Why only two

The first version (05091b5) split the work in pools of any size. On four cores it saved 6 µs of 39, but the median rose from 1.7 or 1.8 to 2.0 or 2.2. The driver then had
over a third of the work, and took 3,300 steps a second in place of 5,000. Where cores are spare that is the wrong trade.

The opposite did not help either. These are two quiet runs on four cores; a third had 8% of steal.

| The driver | Steps a second | p50 | p99 | µs |
|---|--:|--:|--:|--:|
| As it is | 5,000 | 1.90, 1.78 | 3.5, 2.8 | 39 |
| Calls resting workers for its replies | 4,500 | 1.85, 1.86 | 2.9, 3.1 | 40 |
| And serves no client | 5,650 | 1.76, 1.79 | 3.0, 3.0 | 39 |
| And never rests | 6,600 | 1.76, 1.75 | 3.3, 2.9 | 40 |

So on four cores the wait is no longer for steps. A node makes about 1,870 commits a second, back to back, and a write waits for one and a half: 0.8 ms of its 1.5 at the server.
Nine in ten take 0.39 ms at the median and 1.0 at p99, on a disk that all five nodes share. The others, which go to the committer, were not timed.

## CPU can be bought with waiting

Quiet, on two cores. Each row is beside the unchanged build of the same runs.

| Change | µs an operation | p50 | p99 |
|---|--:|--:|--:|
| Gaps 1.6 times as long | −0.9 | +0.4 | +0.4 |
| Gaps 2.5 times as long | −1.8, which makes 24.2 | +0.6 | +0.4, which makes 4.6 |
| Requests and frames wait for the node's own commit to end, for 0.7 ms at most | −0.9 | +0.1 | +0.1 |
| The driver leaves its replies as soon as a commit ends | +0.4 | −0.1 | No clear change |
| The last two together | 0 | −0.1 | No clear change |

Longer gaps come within a hair of the target of 24 µs, with a p99 under 5. They were not kept. They make every client wait longer, and add no capacity, since a node that
is behind takes large batches anyway. They would only lower the figure.

## What did not help

- **Prefetching three sockets ahead**, from socket to session to call, with prefetches for writing, a lock for each queue and a smaller session (bc6bf36). The profile's misses moved from
  `Begin` to the prefetches. Switching the prefetching changed the cost by 0.3 µs at most, either way, in six quiet runs, and two closed loops disagreed (+3%, −3%). I had expected 1 µs.
- **A cheaper yield** (329a21f). A pinned worker yields every 7 ms, and other threads must hand its processor back. In a profile Go's scheduler took 0.55 µs an operation.
  Letting go of the thread and the CPU for the yield cost 0.2 to 0.4 µs *more*, in three runs. A helper that never yields, and so is preempted, saved 0.1 at most.
- A least time between steps, near saturation on the shared machine: half as many steps saved 0.7 µs of 31.
- A driver that writes no replies, on two cores: 1 µs more.
