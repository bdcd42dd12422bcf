# Spreading the slots in one move

## The problem

A cluster starts with one engine on each node, and [shards](shards.md) itself once that is saturated. The first version copied a few slots at a time into their
shards, stored them again, and took each over anew. Until the last had moved, one worker drove all four engines. That took 7 to 11 s at about 60% of the rate, so an open loop
fell 5 s behind, with 2,029 `UNKNOWN` ([figures.md](figures.md)). In a profile of those seconds, the moves were 11% of the steps' time, half of that in freeing the old copies.
The rest of the loss was probably the cost of four engines without the gain of four cores.

## Options

| | Outcome |
|---|---|
| Shard when the cluster is founded, and delete the trigger | Built, and dropped: the rush is still worse |
| The same, with the cache misses of all shards' inputs overlapped before each round | No gain |
| Keep the copies, but go wide during the move | Not built. It still takes time in proportion to the data, and engines must pass slots to each other across threads |
| **Copy nothing, keep the owners, and move once** | The move takes 30 to 50 ms on each node, whatever the data's size. Two fifths of that is page faults for the new slots |

**Sharded from the start.** Five nodes of three cores, at 180,000 to 200,000 operations a second, on a busy machine. The host's speed drifts, so two clusters shared the same CPUs and had the load in alternate seconds.

| | One engine | Four |
|---|--:|--:|
| p50 of the first four seconds, in ms | 1.58, 1.54, 1.56, 1.54 | 1.89, 1.92, 1.79, 2.08 |
| Steps' share of a node's CPU (one profile each) | 20.5% | 28% |
| Frames in a round | 3.9 | 13.7 |

Of that difference about a third is the frames' prefixes and queues, a third is prefetching in smaller groups, and the rest is batch messages and flushes. No function has much of it. A pass that read all frames and requests first, and
prefetched for them together, was switched on and off every 100 ms: the steps had 4,309 samples with it, and 4,309 without. Reading twice cost what it saved.

## The move

- **No copy.** A slot's registers lie from the start in the table of its future shard. The first engine borrows all four tables, so it only gives them back. That also replaced the merging of tables after loading.
- **No write.** The new engine inherits the slots' turns of the carry, with their marks, and the number of the last commit that it must wait for.
- **No takeover.** The acceptor goes on with all that it knew. So does a leader that awaits no majority, if the new engine has links to the same runs of its members. A member that had not answered everything is
  caught up, since its answer is lost. Any other leader steps down and succeeds itself, as all did before. For consensus the move is a loss of some messages.
- **Together.** Each node holds new requests back, says so, and says when its own have ended. It moves when all its peers have, or one has moved, or after 100 ms and four round trips, but 300 ms at most. Without that, most busy slots would need a takeover.
- **A warning.** The move is longer than the 30 ms for which a busy peer may be silent. So while a node drains, its frames promise no next one soon. Without that, a story loses slots to a false suspicion. A longer wait
  before the members of a moved slot campaign made no difference to that story, and was dropped.
- The new engines have heard no frame yet, so they start from the first one's view of the clocks and of the peers' health. Otherwise a node with a wrong clock would serve by it for a round trip.

The pacing of moves, their budget, the hurrying of a node that is behind, and the closing of stripes are all gone.

## The trigger

It waited for three glances of half a second, since a wrong decision was costly. It now waits for two. It also took a saturated pipelined rush for work on a few slots: ten hot registers
bring the rounds down to 0.23 for each operation, and it wanted a quarter. It now counts the accepts too.

## Result

| One run each | Before | After |
|---|---|---|
| Spread writes, 16,384 callers, three cores: thousands in each second | 540, 499, 436, 396, 358, 344, 300, 255, 245, 274 … and not done after 14 | 357, 291, **814, 877, 859, 927** |
| … takeovers | All 12,288 slots that move | 224 |
| Pipelined rush, 1.5 million a second from a cold start, three cores | Fell to 430,000 to 630,000, and never recovered | p99 by second: 725, 1,171, 606, 116, 21, 10, 25, 17 ms. No `UNKNOWN` |
| The same on four cores, at 1.2 million | | 61, 442, 307, 15, 22 ms. No error |

The third row also has [new ids for refused writes](early-refusal.md#stale-ids). What is left of the bump is mostly the second for which the trigger waits, under a load that one engine cannot carry.

**Under a load that one engine carries**, the rush at 170,000 a second with forwarding and no ids, `regrid shard` used to take 3.2 s, with a p99 of 20 to 53 ms in four seconds and a longest wait of 81 ms. It now takes 0.4 s, but
the longest wait is **92 to 196 ms** in four runs: all slots stop at once, and the backlog follows. The last node to drain at first told its peers only after its own move. Mending that gave no gain that shows in two runs of each.

In one of those runs a node fell silent for 0.1 s, two seconds after the move, and 51 writes ended as `UNKNOWN`. An earlier run, without the warning, had 52 in the second of the move. The machine was busy, and the cause of the first was not found.

**The rush is no worse** for the four tables. On four cores, the commit before this work and the one after its changes to the store ran in turn, for 6 s each. A node takes about 25 MB more memory.

| | p50 ms | p99 ms | CPU µs | Steal % |
|---|---|---|---|---|
| Before | 4.8, 1.8, 1.8 | 13.5, 3.4, 3.7 | 36.7, 39.1, 39.2 | 18.8, 0.8, 1.0 |
| After | 1.9, 1.7, 1.7 | 4.5, 3.0, 3.1 | 39.1, 39.0, 39.1 | 2.5, 0.6, 0.1 |

## The highest pipelined rush

Four cores a node, in steps of 5 s after 2 s of warm-up, with at most 2% of steal. The cluster sharded itself in the first warm-up, whose seconds had a p99 of 299 and 479 ms. Nothing was refused.

| Millions a second | 1.5 | 1.5 again | **1.8** | 2.1 | 2.4 |
|---|--:|--:|--:|--:|--:|
| p99 ms | 10.9 | 6.5 | **7.2** | 15.7 | 45 |
| Busy cores, of 20 | 14.9 | 15.3 | 16.2 | 17.4 | 18.0 |

**The target of 3 million at 10 ms is missed**, and that is one run. Another, in steps of 3 s, had 40 ms at 1.5 million and 32 at 1.9. At 2.4 million it fell 4 s behind and answered 1.6, and at 3 million it answered 2.4.
I suspected the shared disk. But with the data on a tmpfs it fell behind at 2 million, so the limit is the processors: 3 million needs under 6 µs an operation, and it takes 7 to 7.5.
