# The cluster map

## The problem

Every node needs to know where slots should be, with no master, no work at rest that grows with the cluster, and no wait on the
data path. The map is a register, so it is down exactly when it is most needed: after a total power cut, or the loss of a majority.

## The choice

| Question | Choice | Not chosen, and why (reasoned, not built) |
|---|---|---|
| How is it changed? | Compare-and-swap on a register in slot 0. | Merging by gossip: two joins would each compute a layout, and slots would move twice. |
| How does it spread? | A node that gets a new revision offers it to its neighbours and two random nodes, which fetch it once. At rest each node checks with its successor every 3 s. | Every node polling the register: its owner's work and connections grow with the cluster. Neighbours only: 125 hops round a ring of 1,000. |
| Who batches joins, repairs and balances? | The *steward*: the first node on the ring that answers. Two at once only cost a retry. | An elected leader: the swap already makes concurrent changes safe. |
| What works without the register? | Addresses and declared losses travel in the gossip itself, and `recover` hands a map straight to the nodes. A change builds on the newer of the register and the cached map. | |
| How does `CLUSTER SLOTS` know of a distant failover? | Stand-in owners tell the steward, and a node asks it only when a client asks. | Writing failovers into the map: a flapping node would make 1,000 nodes fetch and sync it. |
| How does `status` gather? | One node calls all, 512 at a time. | A tree: 0.7 to 1.0 s at 1,000 nodes left nothing to gain. |

## Figures

All on four cores of one machine that other work was using, one run each. Four cores cannot carry the heartbeats of more than
about 150 nodes: a cluster that grew to 200 stopped answering. So the rows marked * come from a build whose heartbeat and
failure timers were 10 to 20 times slower. They test the map's machinery, not the product's failure detection.

| | 50 nodes | 50* | 300* | 1,000* |
|---|---|---|---|---|
| `init`, until every slot serves | 2.9 s | 2.2 s | | 37 s |
| `status` | 0.06 s | | 0.13 s | 0.7 to 1.0 s |
| CPU of a node at rest, in % of a core | 1.7 to 2.8 | 0.35 | 0.35 | 0.28 |
| Writes to sockets a second | 172 to 184 | 13 | 13 | 13 |
| Sockets, listeners included (mean) | 13 | 13 | 13 | 13 |
| Resident memory, mean and worst, in MB | 43, 68 | 38, 44 | 38, 71 | 33, 75 |

250 nodes* that joined 50 within 4 s took eleven revisions, and the cluster was healthy 34 s after the last had started.
With one zone of three killed (60 nodes), every slot served, `status` took 0.05 s, and `CLUSTER SLOTS` named no dead node
a second later. `status` timed out when the same was done to 1,000 nodes* on the four cores.

## What failed

- **Founders fetched what they already had.** Claimed nodes went on polling their three seeds, which then sent the whole map to
  each. The first `init` of 1,000 nodes* failed after 52 s, with four calls timed out. With claimed nodes silent until they are
  founded, the next took 37 s. That is one run each, so the cause is likely, not proven.
- **The steward kept changing.** Newcomers could be put first on the ring, so during a mass join nodes with different revisions
  asked different stewards. The first place is no longer given away.
- **A survey blamed nodes for its own dials.** With 512 under way on a starved process, `status` called 55 running nodes down
  well before its deadline. A dial that times out is now repeated while there is time.
- **Scanning at rest.** Watching the slots, with a scan each second, was 8% of an idle node's CPU. An idle node now looks every 10 s.
- **Wrong advice.** With a majority down, `status` said that an empty disk would do, which is the one way to make it worse.

## Revisions for load

Among 1,000 nodes the map is 180 KB, and nearly every revision of a running cluster only moves a few hot slots. On full one-core machines with four nodes each, every one of them held requests up for about a second
([scale.md](scale.md#a-thousand-nodes-again)). Little of the work is on the engine's thread. It is the CPU and the packets, which the four nodes all want at once.

| For each node, on an idle core of the development machine | Whole map | Overrides alone (a83ab64) |
|---|--:|--:|
| Reading it, and passing it on once | 9.5 ms, 3 MB of garbage | 0.3 ms, 0.3 MB |
| Storing it | 2.2 ms, 360 KB and two syncs | seldom stored |
| Sorting the roster | 0.4 ms | not redone |

A node quotes a hash of its map without the number and the overrides. One that is ahead, with the same hash, answers with the overrides alone. The receiver shares the rest with its old map, and encodes the result
to check it against the revision's hash, which is most of the 0.3 ms. After a restart a node has older overrides until its first gossip, and the register has the newest.

| Other way, not built | Why not |
|---|---|
| A binary encoding | It would cut only the parsing, about half, and change the format. |
| A difference of the bytes | It saves the network and none of the CPU. |
| A register of their own for the overrides | Two revisions to keep in step, and the previous release reads them from the map. |

**Storing none of them was a bug**, which a second reader found. After a power cut only the register had those revisions, so one that `recover` made without the register got a lower number, and the next edit undid it.
Now each thousandth is stored, and `recover` skips as many.

### On 250 machines, that was not enough

I took parsing for the whole cost. On [the machines](scale.md#a-thousand-nodes-a-third-time), overrides hurt nearly as much as a whole map: each node still opened about eleven connections to pass them on. And queues
passed for distances, which brought a whole map every 20 s. The table has the median generator's p99 in the worst second around each revision. Other seconds had 140 to 200 ms.

| | New owners or heirs | New distances |
|---|---|---|
| Overrides, told to all neighbours; distances in a whole map | 457, 332 | 410, 516 |
| Overrides, told to the next node on the ring and two random ones | 230, 264, 215 | 545, 385, 412 |
| And distances travel with them, but are stored | 243, 254 | 287, 301 |

So a revision now adds about half to one or two seconds' p99 on full machines, where it tripled it. **It is cheaper, and not free.** Next: carry the overrides in the offer, which saves the fetch, and tell queues from distances there.
Joins, removals and settings still send the whole map to all neighbours.
