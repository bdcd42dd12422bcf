# After a restart, two stock cluster clients find no keys

**Found by** a tester, which was a model. The author of the [cluster port](../cluster-port.md) knew of the first case. Three nodes held 300 keys, and the clients had their default settings and stayed open.

| Client and call | At first | After the node of slot 0 has restarted | The same at ed15fc2 |
|---|--:|--:|--:|
| ioredis 6.2, `SCAN` or `DBSIZE` on `nodes("master")` | 300 | **0** | 600 |
| redis-py 7.4, `dbsize()`, asyncio; blocking, if a call finds the node dead | 300 | **0** | 300 |
| `redis-cli --cluster info`, at another node's client port | **Twice the keys** | | |
| redis-py's `scan_iter`; node-redis; go-redis; ioredis with `slotsRefreshInterval`; the Python package | 300 | 300 | Up to 900, or 300 for the package |

There was no error, and the 0 lasted until something made the client ask for the slots again. Removing the node did the same. So where the previous release repeated keys, which `SCAN` allows, this one could miss them all.

**Cause.** A sum is right if the client asks exactly one client port. Every reply to `CLUSTER SLOTS` names exactly one, but these clients ask another set of addresses.

- ioredis drops a node whose idle connection ends, and waits for a `MOVED` that never came.
- redis-py sends `DBSIZE` to its default node, at first the first of the list. When that fails, it reads the list again and then picks any node but the first. In Redis Cluster the call gives one node's share.
- redis-cli uses the address that it was given for the node that calls itself `myself`.

## The fix

A cluster port gets the same bytes from a client that asks all nodes, and from one that asks no client port. Nothing on the connection tells which, so the evidence has to come from elsewhere.

| Client | Evidence | Answer |
|---|---|---|
| ioredis | The part of the *counter*, the node that is named by its client port, now passes for good to the node that has served for longest. The map keeps that order. No new list has the heir's cluster port, and an old one still has it, since the heir has not restarted. | A scan there gets an error, and a single command gets [`MOVED`](../moved.md), which mends the list. |
| redis-py | A client port tells the steward of each count. A cluster port asks there, and may say 0 once for each. | Otherwise an error, which names `target_nodes`. |
| redis-cli | It asks for `CLUSTER NODES` at a client port. | That reply makes the node itself the counter. |

The same stories beside Valkey Cluster with three primaries, and 300 keys. One run each:

| Story | Client | Valkey | Before | Now |
|---|---|--:|--:|--:|
| Nothing has failed | redis-py's bare `dbsize()` | 93 | 300 | 300 |
| | `redis-cli --cluster info` | 300 | 600 | 300 |
| The first node restarts while the clients are idle | ioredis | 207 | 0 | An error |
| | The same, after 20 `GET`s | 300 | 0 | 300 |
| | asyncio's bare `dbsize()` | 105 | 0 | An error |
| Another node restarts | ioredis | 195 | 300 | 300 |
| A node joins | Scans of ioredis, node-redis and redis-py | 225 | 300 | 300 |

| Not built | Why |
|---|---|
| Each node answers for its own slots | That is Valkey's column. It is wrong in more stories, and slots move unasked here. |
| Close a connection that is older than the last change of owners | A sound ioredis then drops that node too, and its next try is wrong. |
| Give the whole in place of the error | An ioredis that never dialled the old counter still has it, and would count twice. |
| Pass the part to the next node in the map | If that one had restarted earlier, the client has dropped it too. |

## What no fix can mend

These are [stated limits](../../docs/clients.md#listing-and-counting-keys). All nodes see the same in both histories. Valkey is silently wrong in the second of each too, but gives a share where regrid gives nothing.

| A cluster port must say 0 | It must not |
|---|---|
| A redis-py asks all primaries in turn, and has yet to reach the last. | One redis-py asks the counter, and just then another asks only this node. |
| A plain ioredis has left the counter. A cluster client scans its nodes in turn, and has yet to dial that one. | The cluster client's own connection to the counter has ended, and it has used no key since. |
| A counter was frozen, and its part passed on. A client has read the list since, and dials that node's cluster port. | The client has not read it, has dropped the heir at an earlier restart, and dials this node for the first time. |
| A client has asked the counter, which then dies. Before the map says so, it asks this node. | The counter died first, and the client has dropped it. |

## A counter that was frozen

A second tester found an idle ioredis that counted 0 for good. Two nodes had restarted, and the third, by then the counter, was frozen for 3 s. A restart would have ended the client's last connection, and it would have read the slots again. The freeze did not.

That was first taken for one more pair of histories, since a client that has read the list keeps the same connection, and would get an error for ever. But the node can end the connection. A sound client loses nothing by that, since this port adds nothing to a sum.
So a node refuses such a scan on a connection that was open while it was the eldest, and then closes it. The idle client got 0 of 30 keys before, and now gets one error and then 30.
Closing every connection that is older than the counter's term would be simpler, but a sound client that scans 15 nodes in turn would fail 14 times.

**Tests.** "ioredis is told that it has lost a node" and "an idle ioredis misses no key" in `test/clients/node/scan.test.js`, `test_restarts.py`, and `TestClusterPortRefusesWhatCanBePartOfNoSum`.
