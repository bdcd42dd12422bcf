# A stock ioredis stays with one node

**This is open.** It is the cost of [the fix for its `WATCH`](nameless-ioredis-loses-its-watch.md). A tester, which was a model, saw that a promise had gone without a known issue. `stock-clients-never-come-back`, which passed on f835d525, fails again.

**How it shows.** With one address, its `Cluster` does not fail over. It never uses a node that joins or returns.

**Considered, and not built.** The other nodes could be shown to it as replicas. But it reads the slots at any node that it knows, so its primary would change at a refresh, and take a `WATCH` with it.
If all nodes named the same primary, that one would carry every such client, and change when it returns.

**Test.** `test/known/bugs/ioredis-stays-with-one-node.sh`. It passes on f835d525.
