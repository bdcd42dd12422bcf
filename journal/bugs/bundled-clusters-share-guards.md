# In a bundle, two ioredis Clusters could spend each other's guards

**Found by** the model that wrote [the guards' owner](ioredis-cluster-exec-unguarded.md), by reading. The manual had a caveat.

**Cause.** In a bundle the package cannot reach ioredis's classes, so a `Cluster` gets its guards' owner from a getter in `redisOptions`. A spread of those reads the getter once, and all Clusters made from that copy share the result.
One's `EXEC` then took the other's guards, whose own ran unguarded.

**Fix.** A Cluster has one socket in use for an address. If an owner from the getter ever has two, it is shared, and every `WATCH` and `EXEC` gets an error that says what to do.
Keeping guards by socket was rejected: those of a closed socket must pass to the next, and nothing says whose that is.

**Left, by reading.** Two such Clusters that are never connected at the same time are not noticed. That matters only if one is disconnected between its `WATCH` and its `EXEC`, while the other runs a transaction and disconnects.

**Test.** "in a bundle such Clusters are refused transactions, and others are not", which loads a second copy of ioredis in place of a bundle.
