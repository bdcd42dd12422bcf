# A stock ioredis loses its prefix in an outage

**Found by** a tester, which was a model. f835d525 has it too.

**How it shows.** The majority is down for 12 s. The client is then ready, but hears no more of its prefix. A plain client emits errors, and a `Cluster` none. `SUBSCRIBE`, node-redis and the packages recover.

**Cause, by reading.** The node closes the follower after 3 s. ioredis restores the pattern, and the node refuses that on a connection that stays open. ioredis never asks again.

Stock go-redis and redis-py did the same, and go-redis's `Channel` showed no error.

**Fix.** The node [confirms, gives the error and closes](../subscribing-in-an-outage.md).

**Tests.** `TestAPrefixThatCannotBeReadIsConfirmedAndItsConnectionClosed`, and `test/clients/node/outages.test.js`.
