# In a bundle, two ioredis Clusters could spend each other's guards

**Found by** the model that wrote [the guards' owner](ioredis-cluster-exec-unguarded.md), by reading. The manual had a caveat.

**Cause.** In a bundle the package cannot reach ioredis's classes, so a `Cluster` gets its guards' owner from a getter in `redisOptions`. A spread of those reads the getter once, and all Clusters made from that copy share the result.
One's `EXEC` then took the other's guards, whose own ran unguarded.

**First fix.** A Cluster has one socket in use for an address. If an owner from the getter ever had two, every `WATCH` and `EXEC` got an error. That missed two Clusters that are never connected at once:
one watches and disconnects, the other runs a transaction and disconnects, and the first's `EXEC` runs unguarded. A real bundle, made by esbuild, showed it.
Keeping guards by socket was rejected: those of a closed socket must pass to the next, and nothing says whose that is.

**Fix.** The cause is that the classes were out of reach, which also left [the caller's ids](own-id-gets-a-connection-error.md) and `duplicate` unprotected there. The package now has a `require` of ioredis in a `try`, which a bundler resolves to the program's copy.
A client of a copy that it has still not reached refuses to connect. The getter and the first fix are gone.

**Cost.** A package that npm has installed as a link cannot import ioredis, so a bundle needs `--install-links`.

**Tests.** "in a bundle too, though they are never connected at once", and "a copy of ioredis that is out of the package's reach is refused".
