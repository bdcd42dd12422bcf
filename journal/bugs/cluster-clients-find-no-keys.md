# After a restart, two stock cluster clients find no keys

**Found by** a tester, which was a model. **Open.** The author of the [cluster port](../cluster-port.md) knew of the first case. Three nodes held 300 keys, and the clients had their default settings and stayed open.

| Client and call | At first | After the node of slot 0 has restarted | The same at ed15fc2 |
|---|--:|--:|--:|
| ioredis 6.2, `SCAN` or `DBSIZE` on `nodes("master")` | 300 | **0** | 600 |
| redis-py 7.4, `dbsize()`, asyncio; blocking, if a call finds the node dead | 300 | **0** | 300 |
| `redis-cli --cluster info`, at another node's client port | **Twice the keys** | | |
| redis-py's `scan_iter`; node-redis; go-redis; ioredis with `slotsRefreshInterval`; the Python package | 300 | 300 | Up to 900, or 300 for the package |

There is no error, and the 0 lasts until something makes the client ask for the slots again. Removing the node does the same. So where the previous release repeated keys, which `SCAN` allows, this one can miss them all.

**Cause.** A sum is right if the client asks exactly one client port. Every reply to `CLUSTER SLOTS` names exactly one, but these clients ask another set of addresses.

- ioredis drops a node whose idle connection ends, and waits for a `MOVED` that never comes.
- redis-py sends `DBSIZE` to its default node, at first the first of the list. When that fails, it reads the list again and then picks any node but the first. In Redis Cluster the call gives one node's share.
- redis-cli uses the address that it was given for the node that calls itself `myself`.

**Two histories.** A cluster port gets `DBSIZE` from a client that asks all nodes, and must say 0. Or it gets the same bytes from one that asks no client port, and must say the total. Nothing on its connection tells which.

| Considered, and not built | Why |
|---|---|
| Each cluster port answers for its own slots | ioredis then misses a part and not all, and redis-py and node-redis miss keys too. |
| Go by the library's name, and give these two the whole from every port | It brings back the repeats for all who use them rightly. |
| Close a connection at `SCAN 0` or `DBSIZE` if slot 0 has changed hands since it opened | ioredis would get an error in the usual case, and might recover. But a connection that opens later still gives 0, and so does redis-py. It is the best next try. |

**Tests.** `test/known/bugs/ioredis-lists-no-keys.sh` and `redis-py-counts-no-keys.sh`. With `CONTROL=1` each uses the manual's remedy, and passes.
