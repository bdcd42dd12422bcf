# A tenth more from a full node

## The problem

The peak's survivors had [a twentieth of their time to spare](thaw.md), and the rush on two cores was [slower than ed15fc2's](turns.md). A survivor's front took 3.7 µs for a lone request,
which is more than a whole pipelined read takes a cluster. So most of that had to be cold code and cold data, and not work.

## Method

A 32-core virtual machine that ran nothing else. Its host had other tenants, and stole from 0 to 20% within minutes. So variants were switched every 250 ms by the time of day, in all nodes at once, and the generator counted its answers by period.
A figure is the mean of the middle half of 8 to 15 periods, without the first 50 ms of each. Two copies of one variant differed by 1%, so trust nothing smaller. No answer was wrong. Waits are in ms.

34057a71 and 275a7e81 have the switches and the losers; 8f0f3f7e and e699d220 remove them. The *closed loop* is the peak's mix on three nodes of four cores, with 24,000 connections and 4,000 callers.

## Where a survivor's time went

At 440,000 a second, with a backlog:

| | Share | Of which |
|---|--:|---|
| `sendto` | 37% | The client's half of TCP, which loopback runs here, is about 17. Waking its epoll alone is 4.5. Timers take 2.4, and making and freeing packets 4.2 |
| `recvfrom` | 13% | About 4 of those **sent packets** |
| `epoll_wait` | 4% | 1.5 on the instance's mutex |
| Other calls; idle | 6%; 1% | |
| The node's own code | About 37% | The dearest function but for copying was the one that reads a reply's first byte |

**The roofline.** A request and its reply cost the kernel about 13 µs, in a flat profile of first touches, and a survivor has 26.7. The [prototype](rush.md#the-roofline) suggests about 19 for a node with nothing else to do. It took 29.8 on this day.

## What each change gained

Each row includes those above it, and all are from one run with 0.7% of steal.

| Closed loop | Thousands a second | By itself |
|---|--:|--:|
| 54e25663's way | 392 | |
| A call goes back to its request's own buffers | 400 | 2% |
| One worker at a time looks for events | 409 | 2% |
| A hand's sockets are all read, then all handled, and their requests submitted together | 419 | 2.5% |
| *Their replies are all written afterwards, too (not kept)* | 417 | 0 |
| A hand takes up to eight sockets, and not a quarter of a short queue | 427 | 2.5% |

| In runs of their own | Without | With |
|---|---|---|
| Replies carry the ACKs again: 19,000 callers, who wait 48 ms; 6% of steal | 399, 395 | **416, 411** |
| A worker yields unlocked: closed loop | 442 | **449** |
| … at 420,000 a second: p50; p99 | 3.1; 6.3 | 3.0; 5.4 |
| … `rush-2` | 2.7; 4.3 | 2.6; 4.0 |

**No call had its reply in its own room.** A request had 24 bytes for it, and now 48. But one longer reply moved a call to the heap for good, and within seconds each had met one, if only the routes' news.
My first rule went back after eight small uses. It counted a call that only parsed a write for a run, which then had to grow again for the next run. One register on a lone node of two cores then took 1.18, 1.11 and 1.02 million a second on a shared machine, at a p99 of 9.5 to 11.7.
Now 32 answered commands in a row count, and it takes 1.19, 1.34 and 1.12, at 5.5 to 7.8. In turn with those, ed15fc2 took 1.08, 1.05 and 1.12, at 8.1 to 9.3. The other figures here are from before that, and before [a fix of the yield](bugs/timers-stop-beside-a-busy-worker.md).

**A backlog made each request dearer.** Linux lets an ACK wait 40 ms for a reply to carry it. If none comes, it takes the connection for one that streams, and the next read sends an ACK by itself.
A freeze leaves about that much backlog, so the survivors lost most of their headroom just when they needed it. A read of input that has waited for 25 ms now clears `TCP_QUICKACK` first. The generator shares that code.

**A yield needed a second thread.** Go preempts a goroutine after 10 ms, so a worker yields every 7. One that is locked to its thread gets its processor back from another, which needs one of the workers' CPUs.
Two [earlier](pair.md#what-did-not-help) [trials](thaw.md#headroom) unlocked it, and lost, because `Gosched` wakes a thread that takes the goroutine one time in three. The runtime's `goyield` wakes none: a worker moved in one of 841 yields.
It is reached by `go:linkname`. The runtime's source says to keep it for such users, and without it the build would fail.

## What did not help

| Idea | Result |
|---|---|
| One shard on two cores | `rush-2` had a p50 of 3.7 and took 28.3 µs, with 2.5% of steal, against 3.3 and 28.2 with 1.1%. `spread-2` fell from 938,000 to 673,000; ed15fc2 had 690,000 |
| One shard on four cores | 28.6 and 27.6 µs against 29.8 and 27.3, before and after the changes above, in separate runs |
| One batch and one poll for a round | Not built: one shard is more than it could save |
| Never wide; always wide | 433 and 440 against 442 |
| Reno in place of BBR on clients' sockets | 433, which includes switching them |
| Prefetch the sockets that a step schedules | 444 |
| Replies before input, on all but the driver | 426, and a p99 of 8.9 for 6.3 at 420,000 a second |
| Slices of 250 µs | The same median; 0.4 µs more on two cores |
| A quarter of the gap | 0.15 to 0.2 less at the median, for 0.5 µs. That only trades CPU for waiting |
| A pair's driver writes hardly any replies | 0.2 less at the median, and the same p99, for 0.9 µs |
| Under a backlog, read the newest sockets first, and the oldest after 150 ms | See below |

## The peak's number is still missed

The p99 allows 300 ms of arrivals to wait over 10 ms. These are `silent` for 16 or 18 s, with all that was kept. The last two rows met a slower host, and had a tracer. Four more runs had 2 to 9% of steal, and gave 163 to 3,998.

| Variant | Steal, % | Worst class's p99 | Late after the freeze, ms of arrivals | After the thaw | Longest wait |
|---|--:|--:|--:|--:|--:|
| **As kept** | 0.6 | **70** | 570 | 1,470 | 151 |
| Newest first | 0 | 20 | 415 | 190 | 206 |
| That, and never wide | 0 | 28 | 145 | 1,100 | 181 |
| Newest first | 0.2 | 281 | 950 | All | 346 |
| That, and never wide | 0.6 | 136 | Most | Most | 224 |

Newest first was not kept. The runs differ more by their host than by it, and it lengthens the longest waits. Three things set the number now:

- **The host.** On the slower one a survivor still managed only 145,000 to 157,000 a second, of the 150,000 that it is offered.
- **The generator has no more headroom than the nodes.** It takes 20 to 22 µs an operation, of 24.4. Its own lag had a p99 of 57 in the first run, and 274 in the fourth, where the survivors' queues were empty for the last second.
- **The seconds in which slots go back.** A survivor's steps then take 1.2 to 1.4 cores for 85,000 to 100,000 requests a second, against 0.9 for 150,000 before. Catch-ups keep to spare time, but they lengthen the steps that requests wait for.

A survivor also forwards 12,000 to 30,000 calls a second while all three are equally behind. I did not find out how many of those are detours, and how many come from short routes.

## The rush beside ed15fc2

In turn, by `scripts/figures.sh`. Steal decided most of these runs.

| | ed15fc2 | 30ebe628 |
|---|---|---|
| `rush-2`: steal, % | 0.6, 1.4, 12 | 2.1, 8.7, 0.1 |
| … p50; p99 | 2.6, 2.9, 7.0; 6.6, 7.7, 504 | 2.8, 5.3, 2.7; 8.3, 171, 4.8 |
| … µs | 26.6, 27.0, 27.9 | 27.1, 29.2, 27.1 |
| `noise`: steal, % | 4.3, 1.6, 1.1 | 19, 21, 0.3 |
| … p99 | 11.8, 10.4, 8.8 | 22, 154, 8.1 |

In one quiet pair of runs, the middle periods had a p50 of 2.5 and a p99 of 3.9 with ed15fc2, and 2.6 and 4.0 with what was kept. So the gap seems to have fallen from 1.5 ms and 2 µs to about 0.1 and 0.5. **Three quiet runs have not shown that it is closed.**
`spread-4` made 1.75, 1.69 and 1.90 million, with 6, 6 and 0.1% of steal.
