# A copy takes one shard for the whole cluster

**Found by** a tester, which was a model (row N13). With `CLUSTER` renamed, 1,009 of 3,000 keys were copied, with status 0.

**Cause.** "Unknown command" was taken to mean that there is no cluster.

**Fix.** A source counts as a single server only if its `INFO` says `cluster_enabled:0`. Any other must name its primaries.

**Cost.** None beyond [the need for `INFO`](copy-makes-redis-evict-its-keys.md).

**Test.** `TestACopyRefusesASourceThatItCannotTell` failed before. The script passes.
