# Without cluster ports, a sum had each key once for each node

**Found by** a tester, which was a model. It was [held to be impossible](cluster-clients-miscount-keys.md), since no node can tell a cluster client from a plain one.

**Cause.** That is so, but a node does choose the list, and that named several client ports as primaries.

**Fix.** If two nodes lack a cluster port, a stock client is shown one primary, with the others as its replicas. Every node picks the same one for an IP address, so hosts are spread, and a client stays put.

At first that held for every connection. But the interface fixes that `CLUSTER SLOTS` names the owners, and any cluster with mapped ports lacks cluster ports. Testers' checkers find owners so, and `redis-benchmark --cluster` needs two primaries.
So it holds only for a connection that has named its library. **One that has not still sums wrongly**, which `test/known/bugs/nameless-sum-repeats-keys.sh` shows.

**Not built.** A list without the replicas would leave a client no other address. Refusing `DBSIZE` would break plain clients.

**Test.** `TestWithoutClusterPortsAStockClientIsShownOnePrimary` failed before. The script passes. redis-py and node-redis went on through a stop of each node in turn, with pauses of 0.3 and 6 s.

**Cost.** In that state `CLUSTER SLOTS` names no owners to stock libraries, and most of their commands take a hop. Clients behind one NAT share a node. A list of an older release sums wrongly until it is read again.
