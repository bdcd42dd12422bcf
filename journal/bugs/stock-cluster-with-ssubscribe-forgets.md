# A stock ioredis `Cluster` with a sharded subscription forgets its patterns

**This is open.** **Found by** a tester, which was a model, as the rest of [another bug](ioredis-cluster-forgets-its-subscriptions.md).

**How it shows.** 10 of 12 such clients lost their prefix when they connected anew in an outage, and two also a key. With the package, none of 8 did.

**Cause, by reading.** The restored `SSUBSCRIBE` waits behind the `PSUBSCRIBE`, so the node still confirms that to a client which has hung up. No fix was tried.
