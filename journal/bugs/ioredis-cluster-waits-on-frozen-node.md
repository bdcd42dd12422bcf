# An ioredis `Cluster` that started in an outage waited up to 29 s on a frozen node

**Found by** a tester, which was a model, among the newest fixes.

**Cause.** [An earlier fix](ioredis-cluster-cannot-connect-when-slow.md) made `slotsRefreshTimeout` four times as long at each timeout. No timer can tell a frozen node from a slow network: it was too long here, and
[too short at first](ioredis-cluster-connect-rejects-when-slow.md).

**Fix.** That timer is off, like the library's others. The socket can tell the two apart, by asking another node, but it knew none before it had the cluster's id. Now the addresses that a cluster client starts from stand in for each other, as they did in Python and Go.
node-redis's cluster had no such timer, and waited for the whole timeout at a frozen root. It has the same fix.

**Test.** "a cluster client that starts in an outage leaves an address that stays silent". It also found [dead-socket-beside-frozen-nodes.md](dead-socket-beside-frozen-nodes.md). The script's slowest client is ready 0.25 s after the outage.
