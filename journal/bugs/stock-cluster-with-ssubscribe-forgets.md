# A stock ioredis `Cluster` with a sharded subscription forgets its patterns

**Found by** a tester, which was a model, as the rest of [another bug](ioredis-cluster-forgets-its-subscriptions.md).

**How it shows.** 10 of 12 such clients lost their prefix when they connected anew in an outage, and two also a key. With the package, none of 8 did.

**Cause, by reading.** The restored `SSUBSCRIBE` waits behind the `PSUBSCRIBE`, so the node still confirmed both to a client which had hung up.

**Fix.** A client that has hung up is confirmed no key either. ioredis credits a connection only once all its commands are confirmed, so refusing the last is enough, and the node need not look ahead in the input.

**Test.** `TestAKeyThatWaitedBehindAPrefixIsNotConfirmedToAClientThatHasHungUp`.
