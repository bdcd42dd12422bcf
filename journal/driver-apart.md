# A core for the engine alone

## The problem

With two of five nodes frozen, the survivors' p99 was 9 ms at 300,000 operations a second, when they used only 8.4 of their 12 cores. So it was not just [their capacity](headroom.md).
After a thaw, a node also took 3.3 cores for a load that had taken 2.8 before the fault, and stayed so.

## Method

A 32-core virtual machine that ran nothing else. Five nodes of four cores, of which two were frozen, with 40,000 connections and 2 million registers. Commit c3efe602 has every variant behind a switch, which the
generator flipped each second, and timers at each stage. Each figure is the median of three seconds of one run, so trust no difference under a tenth. Steal was under 0.2%, unless stated.

## A step's cost depends on what else its core does

At 300,000 a second:

| Who steps | p50, ms | p99 | Cores | Of those, in steps | A shard's step, µs |
|---|--:|--:|--:|--:|--:|
| The driver, which also serves clients, and is wide at times | 4.2 | 9.2 | 8.4 | About 2.4 | About 117 |
| Always wide: each worker its shard, and clients | 3.8 | 8.1 | 9.4 | 3.6 | 180 |
| The same with turns of 350 µs for 1,000 | 3.3 | 7.2 | 9.4 | 3.3 | 146 |
| **The driver, which serves only links** | **2.7** | **6.5** | 8.5 | **1.9** | **37** |

The last takes two and a half times as many steps as the second, in half the time. Part of that is the cache, which the kernel's work on sockets empties. But a pipelined load of 1.2 million, with little such work, showed the same:
7.1 cores in wide steps, and 3.7 in one driver's. I took that for workers that sleep on the hub's lock. Locks that spin for 100 µs first gave medians of 3.5, 3.7 and 3.7 ms against 3.9, 3.8 and 4.2, and the same CPU, so they were not kept.
What is left is that each message, buffer and request then passes between cores.

[An earlier trial](rush.md#what-did-not-help) of such a driver had shown nothing. That was at 60,000 a second for a node, where a round is short either way.

## Refinements

At 360,000 a second, and in a closed loop of 7,000 callers:

| | p50 | p99 | Closed loop, thousands a second |
|---|--:|--:|--:|
| As before | 4.5 | 9.4 | 396 |
| Always wide, with a frame each 0.5 ms at most | 4.7 | 9.6 | 448 |
| Apart, and never helping | 3.2 | 11.5 | 362 |
| It helps for an eighth of the time that sockets have waited | 3.3 | 7.1 | 424 |
| For a twenty-fourth | 3.4 | 7.6 | 469 |
| That, and it rests for the gap even while sockets wait | 3.4 | 9.2 | 400 |
| A twenty-fourth, with one worker to read and two to write | 4.1 | 10.4 | 391 |
| That, and the others rest for one gap, not three | 3.4 | 7.9 | 403 |

It helps for a sixteenth, and the others rest for half as long as they did. I had expected most of a reader and two writers, since that is how [a pair](pair.md) gained.
The price is CPU where there is some to spare: the plain rush on four cores takes 12.3 cores for 11.5, at a median of 1.9 ms for 2.2.

## Wide was a trap, in both directions

- **It stuck.** A node became narrow again when its steps took under 0.7 of a core. But wide steps cost double, so a burst left it wide at a load that one driver carries with ease.
  No measure of wide steps tells what narrow ones would cost. So it now tries, after 20 ms, and after twice as long each time that fails, up to 2 s. A failed try takes about 4 ms.
- **A node that was far behind could not become wide.** A round ends after 2 ms, so one long step was all of it, and the time of *the other* shards was zero. The first version of the tries ran into that each time:
  spread writes fell from 1.7 million to 0.98, with a p99 of 200 ms. The time of each shard's last turn now counts.

Wide workers each sent their own frame. One frame in 0.5 ms took that pipelined load from 13.9 cores to 12.5, and its median from 3.6 ms to 3.8. The rate of spread writes stayed. It is 0.3 ms now.

## Fewer shards on small nodes

[The hub](links.md#figures) gave every node four shards, and the rush on two cores paid for it. A profile showed no one place: a round of four is a third dearer throughout, with four times the batches and a quarter of each group to prefetch.

| The rush on two cores: p50, ms | |
|---|---|
| One shard against four, in two pairs of runs, one with 1% of steal | 2.3 against 2.9; 3.2 against 3.6 |
| Two against four, three runs each | 2.6, 2.5, 2.3 against 2.8, 2.4, 2.8 |

Two cores get two, since spread writes need both. Four were for peers of release 5, which may ask for four channels. Cutting one shard's batches by channel would have been much code for one upgrade.
So a node takes four only if it starts in such a cluster. A new node cannot know that, and starts anew if it has joined one.

## Not built: late requests last

A backlog makes every request late until it is gone. If fresh ones went first, and the rest waited for at most A, a backlog B with headroom h would make B²/2hA requests late, and not the whole rate for B/h.
With 12,000, 50 ms and 450,000 a second, that decides the p99 of 30 s only if the headroom is 2 to 9%. But so near its capacity a node's p99 is over 10 ms with no backlog at all.

## What did not help

Starting a commit before the round, and not yielding to Go's scheduler, which costs a pinned worker 70 µs in each 7 ms, were within the noise.
Slices of 250 µs lowered the median on two cores by 0.2 ms. But the generator shares that code, and had the switch too, so the gain may be its own.

## What the first version cost

It stood apart from a load of 1.5 cores, and the others' rests were halved at every load. In turn with ed15fc2, the `noise` row then had a p99 of 11.2, 13.1 and 11.4 ms against 12.5, 10.2 and 8.0, and took 41 µs an operation for 36.
The likely reason is that more steps meet more stalls. So both now begin at 2.5 cores.

Nor did two shards mend all of the rush on two cores. With 500,000 registers and runs of 4 s, in turn:

| Build | p50, ms | p99 |
|---|---|---|
| ed15fc2 | 2.7, 2.5, 2.4 | 4.1, 4.1, 4.1 |
| 9280c1ca, given two shards | 3.0, 2.7, 2.6 | 6.5, 4.6, 4.4 |
| 3c719c81, likewise: with cohorts, the lane and admission | 2.8, 2.8, 2.8 | 5.6, 5.3, 5.3 |
| **6498af46** | 2.8, 2.4, 3.0 | **4.9, 4.6, 5.4** |
| The same, with no weights or detours | 2.7, 3.2, 2.5 | 4.7, 8.1, 5.0 |

All take the same CPU. In three runs shortly before, one shard did little better than two, so the rest of the gap is probably the hub's own. [turns.md](turns.md) goes on from there.

At full size, in runs of 8 s, in turn. ed15fc2's first run had up to 1.8% of steal.

| ms | ed15fc2 | b63ca205 |
|---|---|---|
| `rush-2`: p99 | 4.4, 3.8, 3.5 | 7.0, 6.0, 3.9 |
| `noise`: p99 | 10.6, 8.7, 8.3 | 11.5, 10.0, 9.3 |
| `frozen`: longest wait | 75, 82, 65 | 75, 59, 53 |

## The peak, with all of that

The `silent` row in turn, with 0.1% of steal at most. 6498af46 also has [crews](crews.md), [weights](weights.md) and [a cheaper engine](engine-cost.md). No operation failed.

| p99, ms | ed15fc2 | 6498af46 |
|---|---|---|
| Of the worst class, over the 30 s | 3,965; 516; 1,098 | **557, 408, 309** |
| In the second of the freeze | 688, 270, 200 | 352, 100, 59 |
| In its last second | 2,900; 56; 1,425 | 13, 11, 14 |
| In the worst second after the thaw | 4,620; 545; 1,647 | 1,417; 778; 877 |

Three survivors now carry the load. **The thaw is the larger harm**, for three to four seconds. At 300,000 a second the slots are back in half a second. The likely cause is that the survivors then also
replicate to two more nodes and catch them up, and are over their capacity until slots have gone back. [thaw.md](thaw.md) has the trace.

One run of `peak` on b63ca205 gave 705 ms. The generator's own lag had a p99 of 281, so that says little of the nodes.
