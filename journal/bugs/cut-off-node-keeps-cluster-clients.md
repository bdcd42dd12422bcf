# Stock cluster clients stay with a node that is cut off

**Found by** a tester, which was a model.

**How it showed.** One node of five was cut off from its peers, but not from clients. With stock redis-py and node-redis, 14 to 19% of the keys still failed after 25 s. If the node dies, they recover.

**Cause.** Neither library reads the slots again at `ERR CLUSTERDOWN`, and the node goes on listing itself as an owner.

**Options** that were first turned down, all from reading:

| Option | Why not |
|---|---|
| Close the cluster port while the node is cut off | One node is [listed by its client port](../cluster-port.md), and would keep its clients. A close also makes redis-py send a whole pipeline again, with the writes from before the cut. |
| Close the client port too | A node cannot tell that it is cut off from that most nodes are dead. The operator then needs that port, for `status` and `resume`. |
| Answer `MOVED`, or a bare `CLUSTERDOWN` | On the client port, a cluster client looks like a plain one. That would get an error which it does not expect, or repeat its pipeline. |
| List only other nodes | It helps only new clients. Where the others are really dead, a client would learn of no node that runs. |

**Fix.** [The first and the last together](../leaving-a-cut-off-node.md), with one slot left to the client port. **Test.** `TestANodeThatIsCutOffSendsClusterClientsAway`.
