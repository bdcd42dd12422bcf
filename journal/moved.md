# Bringing stock cluster clients back

This was [taken out again](bugs/calls-change-places-at-a-moved.md).

## The problem

Any node serves any key, so no node said `MOVED`. But most libraries read the slots again only then. After a restart or a join they never used that node, and its share of the commands took a hop for good.
ioredis did worse. It drops a node whose connection ends, and sends each of its commands to another at random, so that calls on one key lose their order.

## What could make a client look again

| Idea | Outcome |
|---|---|
| Close its connection | Libraries then send again what was on it. An idle ioredis only drops one more node. |
| A bare `CLUSTERDOWN` | redis-py repeats a whole pipeline, with what other nodes have run. |
| A push message | ioredis turns those off for a cluster's nodes. |
| `MOVED` for every key of another node, as in Redis | Slots move unasked here, and each move would fail pipelines of ioredis and node-redis. |
| **`MOVED` now and then** | Built. It is only advice, so it can wait for a safe moment. |

## The rule

| A node says `MOVED` only | Because |
|---|---|
| On its [cluster port](cluster-port.md), and not to regrid's own clients | No plain client is sent there. |
| To ioredis, node-redis and go-redis, by their names | Their sources were read, and they were run. |
| Before the command has run | They send it again. |
| To a command that arrived by itself, outside `MULTI` and `WATCH`, with none of its slot under way | In a pipeline, two of them show the error to their user. |
| If no other command on its key arrives while it is held for 30 ms | It may be the start of a pipeline after all. |
| If the owner is the same before and after that wait, is up, and is not about to hand the slot on | A node's view may be 25 ms old. In a failover it would send clients back to the dead node. |
| Three times, until the connection has had none for 10 s | Each holds the connection up. |

**From then on every command of that slot on that connection gets `MOVED` too,** for those 10 s or until the slot comes back. So of a key's commands a first part runs here, and the rest is sent again in order.
Left out is a command whose keys are in several slots, which Redis Cluster would refuse.

## What I got wrong

- **The first version made redis-py's asyncio client repeat writes.** At its fifth `MOVED` it closes all its connections, and then retries the commands that were on them. I had read only the blocking client.
  The list of libraries then became one of those that are allowed.
- **The second told the two apart by `READONLY`,** and two runs passed by luck. But asyncio sends that only when it reads from replicas, which showed once I counted its `MOVED`s. So redis-py gets none, and does not come back by itself.
  Were it to get one, that must name a cluster port: it adds the address to its old list, where a second client port would double the sums.
- A node looked at the owners again only for a slot that it took to be another's. So it never noticed a new node, though the story of the restart passed.

## Figures

A fourth node joined three. Each client ran single `INCR`s and pipelines of three, and those in JavaScript also calls a millisecond apart that did not wait for each other. Valkey's resharding took several times as long, so compare kinds and not counts.

| | Before | Now, two runs | Valkey Cluster, one run |
|---|---|---|---|
| Commands forwarded afterwards | 25% | 7 to 11% | |
| Replies that showed a write to have run twice | 0 | 0 | 718, in asyncio |
| Pipelines out of order | 0 | 0 | 0 |
| Separate calls out of order | 0 | 2 and 0 | 10 |
| Errors of node-redis | 0 | 0 | 13 |
| Errors of ioredis with `enableAutoPipelining` | 0 | 19 and 11 | 52 |

After a restart, an ioredis that had never come back sent the node 334 of 1,099 commands, and none was forwarded.
With a restart before the load above, 390 to 470 of its groups of calls were out of order, and now 1 to 5. In that story asyncio repeats writes by itself, before too, when it meets its dead connection.

## What it costs

These belong to a library's change of its table, whatever brings that about, and so to `slotsRefreshInterval` too:

- A call that does not wait for the last one on its key may take another connection, and overtake it.
- ioredis fails the automatic pipelines that it has gathered by the old table, without sending them.
- node-redis fails the commands that are under way to an address that has left the list, as two do once the node that counts has restarted. That was 0 to 6 commands in four runs. None ran twice.

A client that sends only pipelines, or knows only a client port, is never told. Nor is one whose only key is never left alone for 30 ms.
