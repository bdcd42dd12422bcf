# The slow seconds of a long rush

The table has since left Go's heap, and the tuning of the collector described here has gone: see [table.md](table.md) and [workers.md](workers.md).

## The problem

In a rush of 270 s most seconds had a p99 of 2 to 7 ms, but about one in seven had 20 to 130. Even quiet runs of 125 s had a p99.9 of 20 to 43 ms.

## Method

A throwaway patch logged each span of over 3 ms on one clock: steps of the core and batches of the client loops, with their CPU time
and page faults; naps; calls on the disk; collections; first touches of huge pages; turns of the generator; and every answer that
took over 5 ms. A script joined the slow answers into episodes, and named the spans that overlapped each.

## What it was

| Cause | Evidence | Change |
|---|---|---|
| Collections | In a full rush of 125 s, 91% of the answers over 20 ms were in episodes with one. Marking took up to 220 ms. A node collected every 20 to 35 s, so one of five did every 4 to 7. | Parts lie in cells that are used again (9c5a58e). |
| The first touch of a huge page | It took 12 ms on average and up to 35, twice a second in each node while receipts pile up. This kernel is not preempted, and a seated loop cannot move away. | It is done on the committer's CPU, since a majority hides one late disk (5da6a16). |
| Pages that Go had given back, it seems | On one node, five steps a second apart, each with a page fault and 9 ms of CPU. | They are touched again too (the same commit). |
| The generator | 479 stalls of 5 ms in 45 s with 11 workers, which is one a worker and second. In a smaller run they fell on the ends of seconds. | Plain buckets in place of HdrHistogram (bea5823). |

The two changes to pages were not timed apart from the first.

## Fewer objects

Packs of receipts and the B-trees that held them were two thirds of a node's objects, and of its garbage. Each pack is about 270 bytes,
and a hot register replaces thousands a second.

| Option | Why, or why not |
|---|---|
| Append packs to larger blocks, and leave those to the collector | Not built. One slow lane keeps a whole block, and compacting makes more garbage than before. |
| Memory outside Go's heap | Not built. A mistake would crash the node, and the simulator would have to free each node that it kills. |
| **Pages of 64 cells of one size, and an index without pointers** | A freed cell is the next to be used. |

The price is that a part's bytes last only until it is dropped, and that forking a draft copies the index: 32 bytes a part, where
the B-tree took constant time. Parts over 2 KiB are still objects of their own.

Five nodes of two cores on tmpfs, 200,000 pipelined operations a second, one run of 85 s each. The first had 85 s of lighter load before it.

| | Before | After |
|---|---|---|
| Objects after a collection | 460,000 to 720,000 | 160,000 to 240,000 |
| Allocated, MB a second | 7 | 3, most of it growth |
| Marking, ms | 80 to 160 | 30 to 50 |

In a run of 240 s, allocation fell below 1 MB a second once receipts had begun to expire. Go still collects every two minutes,
and on two busy cores those last marks took 75 to 140 ms.

## The result

The full rush of [performance](figures-8df9e75.md) for 125 s, in turn on a fresh machine. New is 4aff9b6. Old is the same without
the changes to the node, so both have the better generator. The host favoured the new build; the closest in steal are the rows with 11 and 4 s.

| Build | Steal, s | p50 ms | p99 | p99.9 | Longest | Seconds with a p99 over 20 ms | One node's memory, MB |
|---|--:|--:|--:|--:|--:|--:|--:|
| Old | 469 | 4.2 | 45 | 107 | 262 | 44 | 1,066 |
| | 11 | 1.7 | 4.9 | 43 | 91 | 15 | 1,084 |
| | 20 | 1.7 | 5.1 | 46 | 114 | 16 | 1,099 |
| **New** | 59 | 1.7 | 9.5 | 26 | 95 | 5 | 901 |
| | 4 | 1.5 | 2.9 | 8.5 | 61 | 1 | 955 |
| | 2 | 1.4 | 2.5 | 5.9 | 113 | 0 | 922 |

Two earlier runs of nearly the new build, with the trace on and 401 and 487 s of steal, had a p99 of 23 ms and a p99.9 of 58 and 59.
The generator and the client loops are then both full, and nothing here helps with that.

Through a kill, in three runs of 10 s each:

| Build | Longest wait in the failover, ms | Worst later second's p99 |
|---|---|---|
| Old | 57, 69, 57 | 62, 23, 18 |
| **New** | 45, 46, 48 | 70, 5.4, 4.1 |

The 62 and the 70 were both 4 s after the node came back, and did not recur in two smaller runs with the trace on.

## The pipelined rush

Its rate within a p99 of 10 ms had fallen between ce6df9f and d88fcad. Run in turn on tmpfs at 450,000 a second, the older had a p99 of 5.7, 19, 8.0
and 8.0 ms, and the newer 54, 17, 19 and 21, though with a lower median and less CPU. So the fall was real. It was not bisected: naps and seats
came between the two, they make a collection dearer, and shorter collections undid the loss.

With the settings of `scripts/compare.sh`, in turn with the runs above, the old build reached 463,000, 600,000 and 714,000 a second, and the new one
654,000, 1,009,000 and 1,009,000. Valkey did not run beside them.

## Wrong guesses

- That collections were too rare to explain a slow second in seven. We had counted those of one node.
- That giving back disk space, expiring receipts or tidying stalls a node. In the full traces, one call of `fallocate` took over 3 ms. The 40 worst
  episodes of the 240 s run were all collections, or stalls of all five nodes on a disk that other work shared.
- That Go's preemption of a loop every 20 ms is slow, because a locked thread needs another to hand it back. A trace gave 0.09 ms, and 1 at most.

**Next idea:** a warm register still has two objects, its set of parts and that set's index, and these are half of all. Both could lie in cells too.
