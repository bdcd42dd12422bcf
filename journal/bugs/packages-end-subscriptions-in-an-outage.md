# The packages ended a subscription that began in an outage

**Found by** a tester, which was a model.

**How it showed.** With go-redis or Python, a follower of a key and a prefix that started or connected anew in an outage never got the prefix, or missed its deletions. With ioredis, one lost its keys if the nodes froze as it connected.

**Cause.** The first two took `CLUSTERDOWN` for a lack of room, at which a new subscription ends after three nodes so that it cannot crowd others out. JavaScript failed any subscription at its timeout, but for a restored pattern.

**Fix.** [An outage ends no subscription](../subscribing-in-an-outage.md).

**Tests.** The cases `prefix-in-an-outage` and `overdue-in-prefix`, and `test/clients/node/outages.test.js`.
