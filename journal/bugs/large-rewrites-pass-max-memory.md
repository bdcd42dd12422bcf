# Rewrites of 1 MiB values passed --max-memory

Part of row 42. Found by a tester (a model), with `large-rewrites-pass-max-memory`. **Mended from 256 MiB up. At the least budget, [a pool](../reserving.md) did the rest.**

**How it showed.** Twelve clients rewrote eight values on well-filled nodes, which peaked at 349 MiB of 256, and 242 of 128.

**Cause.** The shares count a value once, while it is in a queue. But it is copied into a dozen buffers in each shard and two for each link, and every one of those kept its size, up to 4 MiB.
Pools rounded 1 MiB and a little up to 2, and links could hold 64 MiB each. Decoded messages pinned the frames that they came from. Go's limit then followed the live heap upward, and nothing pushed back.

**Fix.**

- One rule says which buffers are kept: none over a 1,024th of the budget (package `scratch`). It replaces four constants. Decoders and the router drop their references after a batch.
- The backstop (`memory/heap.go`) goes by the real heap, fifty times a second. What the heap leaves of its share bounds requests in flight, large operations that await a majority, and each link's backlog.
  What lasts beyond the share takes the room of data and of new connections, as connections do. So a buffer that nothing counts leads to `TRYAGAIN`, and then to `OOM`.

| Peak resident in MiB; three nodes and their clients on three cores, single runs | Budget | Before | Buffers alone | With the backstop |
|---|--:|--:|--:|--:|
| 12 writers | 256 | 349, 365 | 225 | 230 |
| 100 clients, a third reading | 256 | | | 235 |
| 200 writers | 1,024 | | | 829 |
| 12 writers | 128 | 242 | 151 | 128 |
| The same with five nodes | 128 | | | 139 |

**Tests.** `TestRewritesOfLargeValuesStayWithinTheBudget`, `TestMemoryThatNothingCountsStopsGrowthUntilItIsFree` and `TestAGrowingHeapSlowsClientsAndThenTakesTheRoomOfData`.

**Cost.** Under 4 GiB, large values make more garbage. On small, well-filled nodes more large writes get `TRYAGAIN`: two in three in the run above, with as many done as before.
A link whose backlog is more than the heap has to spare ends, and its peer is caught up.

## What failed

- **Go's figure for the live heap includes all that was allocated during the collection.** With a floor of "live and a quarter" under its limit, a busy node raised its own limit with each cycle.
  The floor and the excess go by the least figure of the last second or two.
- **Refusing large commands at their header**, so that they make no garbage, gained nothing that could be measured: 129 to 136 MiB of 128. It was taken out.

## What is left

At 128 MiB the executable takes 20, the slots' bookkeeping 45 to 50 once they are sharded, and a full table 27. One value in flight from each peer, and its garbage, then passed the budget by up to 11 MiB on starved cores.
The process's own pages, without the executable's, stayed within it. A smaller limit for data would mend it, but would shut growth out of nodes that are within theirs today.
