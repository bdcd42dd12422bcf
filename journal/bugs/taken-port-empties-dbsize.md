# With one cluster port taken, redis-py counted no keys

**Found by** a tester, which was a model. One of three nodes started without its [cluster port](../cluster-port.md), as it may if another program has that. Status said healthy, and `RedisCluster.dbsize()` gave 0 for 300 keys, in every new client.

**Cause.** One owner answers for the whole cluster, and the others for nothing. That is the owner of slot 0, because redis-py sends `DBSIZE` only to the first node in `CLUSTER SLOTS`. But a node without a cluster port
takes that part from it, and the list still began with slot 0.

**Fix.** The list begins with a range of the node that answers, and wraps round. A cluster in which every node has its port is listed as before. redis-py, ioredis, node-redis and go-redis all took the turned list.

**Not chosen.** To show the owner of slot 0 by its client port as well would double every sum. To refuse a start without the port would stop a node that an upgrade has only restarted.

**Test.** `TestStockClientsKnowOneOwnerByItsClientPort` had expected the wrong order.
