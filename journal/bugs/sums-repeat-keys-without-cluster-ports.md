# Without cluster ports, a sum has each key once for each node

**Found by** a tester, which was a model. It was [held to be impossible](cluster-clients-miscount-keys.md), since no node can tell a cluster client from a plain one.

**Cause.** That is so, but a node does choose the list, and that names several client ports as primaries.

**The fix that was tried** (85d1c5ad). If two nodes lacked a cluster port, a stock client was shown one primary, chosen by its IP address, with the others as its replicas. The script passed.
But `CLUSTER SLOTS` is promised to name the owners, and any cluster with mapped ports lacks cluster ports. So it was narrowed to connections that had named their library.

**Why it was undone.** A second tester found three faults in it:

- After one clean restart of that primary, redis-py's asyncio client raised `IndexError` at every call. It never changes the role of a node that it knows.
- For the same reason it came to have two primaries after a join, and counted 300 keys as 600.
- A dead node that still owned slots without a majority was named for all slots.

**Not built.** A list without replicas would leave a client no other address. To refuse `DBSIZE` to every named library while ports are lacking would break their plain clients.

**Fix.** The list stays as it is, and only one address in it counts, as with cluster ports. That is the first node in the map that has none. The others' error names it, and `INFO keyspace`. So a sum fails, whatever the library calls itself.
To choose among the owners, or the nodes that are up, would let two nodes that disagree both count.

**Test.** `TestOnlyOneOfTheNodesWithoutAClusterPortCounts` failed before. The script passes.

**Cost.** In such a cluster a plain stock client, `redis-cli` too, gets that error at all nodes but one, and at all while that one is down. So does ioredis, whose sum was right. regrid's own clients count anywhere.

**What no node can tell.** A client that read the list before the ports were turned on asks several client ports, until it reads it again. It sends what plain clients send, and those must then be answered.
