# A cluster client swapped two writes of one key

**Found by** a tester, which was a model (row 29 of the known bugs).

**How it showed.** A go-redis `ClusterClient` pipelined `ONCE id1 SET k a` and `ONCE id2 SET k b`. With no fault, 99 of 300 keys ended as `a`.

**Cause.** The package keeps order on a connection, but the library chose the connection. go-redis takes the id for the key of `ONCE`, and ioredis finds no key in
regrid's own commands. The same freedom parted a `WATCH` from its `EXEC` when an owner changed, and let one node's trouble hide the results of another's share of a pipeline.

**Fix.** A cluster client is shown one node with every slot: the package answers `CLUSTER SLOTS` (and `SHARDS`, for go-redis) itself. Any node serves any key, and
failover happens below the library, so it never needs a second. A go-redis program's own `ClusterSlots` is folded into one node in the same way.

**Which address.** The first idea was one of the cluster's advertised addresses. Behind a balancer that is out of reach. The second was to name any address and ignore what the
library then dials, but a copy of the options for another cluster would go to the first. So it is the address at which the library first reached the cluster. That one is mapped already,
so the package takes the user's address map away from the library, and applies it only to the addresses that it learns. The address must never change: node-redis destroys the client of
a node that leaves the map, with its writes under way (row 62, which I did not reproduce as a failed write).

**Not needed.** It was suggested to let set-up commands succeed locally when no node answers. With one connection to a pipeline, a failed `HELLO` means that none of it ran, which is what the error says.

**Cost.** A hop for the keys that the client's node does not own, and one node's pool in place of one for each. A fleet spreads only over the addresses that it is given.
A blocking `RedisCluster` picks among all nodes. `SCAN` and `DBSIZE` now count each key once. I did not measure the throughput.

**Test.** The case `any-spelling`, which failed for the cluster clients of go-redis, ioredis and node-redis; "a cluster client sees one node" in JavaScript, and `ownSlots` in Go. `balancer` and `no-discovery` now run for cluster clients too.
