# A slow peer is no queue

## The problem

With a zone away, many slots need all three of their members. On [fifteen servers](where-the-time-goes.md), sound nodes beside a slow one waited 36 to 55 ms for a majority, and refused calls with a third of their cores idle.

[Admission's](admission.md) window is the rate times a target delay. If the delay is over the target for a reason that is no queue, the window lowers the rate, and the rate the window.
The only way out was a rule for the least window, which took over a second to reach. What it learned was forgotten at the first quick sample.

It shows on one machine. One slot takes 150,000 operations a second, and both of its followers run for 10 ms in 70. **Its owner served 8,000 to 25,000 with a tenth of its core**, and 530,000 operations timed out.

## The options

| | |
|---|---|
| Count the wait for a majority as distance. Argued | A follower's disk or a link can be what a flood fills. The target would then follow the queue that it makes |
| Take the links' mean round trip. Argued | The same, and it leaves out the peer's step and commit |
| **Go by what the window does**: a rate that has sunk, on idle cores, with no wait for a step | A flood does not lower the rate, so it is left alone. A fall in another node's capacity looks alike at first, and shows once the wider window has filled |

## What went wrong on the way

The model ran 36 cases: three rates, waits of 45, 60 and 100 ms, and a wait that is level, noisy, in spells or rising. All had a third to spare.

| Version | Refusals in those | What was wrong |
|---|--:|---|
| As it was | 4,449,000, in 21 cases | |
| Each sample, against the best rate of late | 0 | The samples after a stall looked like a slow peer, and a burst made the best rate too high for seconds |
| Against the mean rate, and only if the sample's own has sunk too | 0 | **On real nodes it hardly helped.** A slow peer answers in bursts, and each burst's sample had a high rate. The model had no bursts |
| Rounds as long as their requests, of which two must agree | 158,000 | Too slow |
| One round, unless it served under a quarter. Any full window lowers the usual rate | 175,000 | A wait that rose by degrees took the usual rate down with it |
| **Only a widened window that fills does** | 86,000, in one case of 100 ms | |
| That, with a rate that has sunk by 5% and not 12.5 | 0 | A flood whose capacity halved had a long queue for 2 s |

The rule for the least window is now a case of this one.

## Figures

The followers run for 10 ms in 100, for 6 s, at 120,000 a second. One run of each, the second with the last version but one:

| | Refusals | p99, ms | Longest |
|---|--:|--:|--:|
| Before | 278,000 | 2,359 | 4,194 |
| Now | 1,179 | 116 | 713 |

Floods are as before. Three nodes shared a core, and were offered four times their capacity, in turn. The light clients were the same user's.

| | Before | Now |
|---|---|---|
| By TCP: share of the capacity served in time, % | 25, 28, 17 | 34, 34, 34 |
| Light clients' p99, ms | 268, 371, 276 | 222, 371, 285 |
| By datagrams: share served | 80, 65, 68 | 87, 74, 62 |

The flood at full size was not run.

**The price.** When a flood waits for another node, whose capacity halves, and this node is idle, light clients in the model have a p99 of 140 ms for a second, where they had 52. When it falls to a quarter, that is 248 for 105.

## The price at full size, and its cure

The flood by datagram had been left unrun. The other user's p99 had gone from about 100 ms to 157 to 223. A throwaway build logged each excuse: nearly all came from the rule for the least window, on full cores.
A node of one core serves 30,000 a second, so its least window of 512 takes about the target time. Any dip then looked like a slow peer, and tripled the window.

| The least window counts | The other user's p99, ms | Excuses in a run | |
|---|---|---|---|
| Always | 223, 181 | 20, 15 | |
| Only on idle cores | 79, 67 | 0, 0 | A node with full cores and slow disks would stay at its least window. The model shows that |
| Only while no user is overloaded | 71, 67 | 3, 2 | Likewise, once it has begun to refuse |
| On full cores, only if the rate has sunk by an eighth; by half | 171; 145, 276 | 15; 9, 10 | I had not expected a flood's rate to halve so often |
| **On full cores, only for four rounds in a row** | **66, 73, 65**, on another machine | | Slow disks last, and dips do not |

The first four rows were switches of one line each in that build. `TestADipInAFloodOnFullCoresWidensNoWindow` failed before, with up to 324 ms.
