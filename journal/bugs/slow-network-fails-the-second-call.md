# On a slow network, the go-redis package failed its second call

**Found by** running the old script `goredis-fails-on-a-slow-network` again. It passes on 8cf0c54d, and has failed since the package runs on the Go client's engine, as the agent does.

**How it showed.** Behind one address that may be a balancer's, replies began to take 2 s. The first write succeeded, and the second got `CLUSTERDOWN` at its timeout of 5 s. Nothing was lost.

**Cause.** During the first silence the client opened six other connections in turn. When the first one answered after all, it was closed in favour of the latest, which still awaited its greeting.
Each of the others was then greeted and closed, which made the client ask for the catalog of commands again. So the second write took three round trips.

**Fix.** A replaced connection that answers is put back in use, unless a later one has been greeted. The end of one that never carried a call leaves the catalog valid. Each write now takes 2.0 s, where release 7 took 2.5.

**Not chosen.** To close a replacement at once when it is replaced in turn. If the first connection is dead and the network slow, none would live long enough to be greeted.

**Tests.** `TestAReplacedConnectionThatAnswersFirstStaysInUse` and `TestAReplacementThatWasNeverUsedLeavesTheCatalogValid` failed before. The case `slow-network` had passed all along.
