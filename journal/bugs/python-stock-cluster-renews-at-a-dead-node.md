# A stock Python cluster client renewed at a dead node

**Found by** a tester, which was a model.

**How it showed.** A block ran on a `RedisCluster` without `exactly_once`, and its key's node was killed. The client's reads went on, and the lease was lost.

**Cause.** The block's [own connection](../renewals-have-their-own-path.md) was made once, for that node. Only the package's connections find another.

**Fix.** If such a connection fails, the renewal goes through the client, which reads the slots again. The next makes a new connection.

**Test.** `test_a_stock_cluster_client_renews_though_the_first_node_is_gone`.
