# An asyncio cluster pipeline raised `CLUSTERDOWN`, and most of it ran

**Found by** a tester, which was a model (row 28 of the known bugs).

One node's `HELLO` failed, and `gather` raised while the other nodes' shares ran. Their results and ids were lost.

A pipeline now has one share: see [goredis-cluster-reorders-once.md](goredis-cluster-reorders-once.md). The test is `test_a_pipeline_beside_a_frozen_node_hides_no_write`, which fails with the package of 80ced39.
