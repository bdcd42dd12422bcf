# ioredis's `Cluster` lost its `WATCH` when the owner changed

**Found by** a tester, which was a model (row 24 of the known bugs).

After a node's death and a refresh of the slots, `MULTI` went on the new owner's connection, which had no guards, and overwrote a confirmed `INCRBY`.

A cluster client now has one node ([goredis-cluster-reorders-once.md](goredis-cluster-reorders-once.md)), and its guards pass to that node's next client ([ioredis-subscriber-loses-its-watch.md](ioredis-subscriber-loses-its-watch.md)). The test is `lost-guard`.
