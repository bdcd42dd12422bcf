# A test of counts depended on its ports

**Found by** CI. `TestAnUpgradedClusterNamesItsClusterPortsOnlyWhenTold` failed one run of three, with every count refused for a minute.

**Cause.** It poses as go-redis, but asked the nodes in turn, in the order of their random ports, and stopped at the first refusal. A cluster port [refuses a count that comes alone](cluster-clients-miscount-keys.md). In that run one sorted before the client port, which was then never asked. On real nodes, three lone counts of three were refused, and none of those that came together.

**A wrong guess** was that the list of nodes was out of date. But client ports refuse no count.

**Fix.** The test asks all nodes at once, as go-redis does. Its assertions are the same.
