# Without cluster ports, a sum has each key once for each node

**This is open**, but [for ioredis](nameless-ioredis-loses-its-watch.md). Its fix was undone.

**Found by** a tester, which was a model. It was [held to be impossible](cluster-clients-miscount-keys.md), since no node can tell a cluster client from a plain one.

**Cause.** That is so, but a node does choose the list, and that names several client ports as primaries.

**The fix that was tried** (85d1c5ad). If two nodes lacked a cluster port, a stock client was shown one primary, chosen by its IP address, with the others as its replicas. The script passed.
But `CLUSTER SLOTS` is promised to name the owners, and any cluster with mapped ports lacks cluster ports. So it was narrowed to connections that had named their library.

**Why it was undone.** A second tester found three faults in it:

- After one clean restart of that primary, redis-py's asyncio client raised `IndexError` at every call. It never changes the role of a node that it knows.
- For the same reason it came to have two primaries after a join, and counted 300 keys as 600.
- A dead node that still owned slots without a majority was named for all slots.

**Not built.** A list without replicas would leave a client no other address. To refuse `DBSIZE` to every named library while ports are lacking would break their plain clients.

**Test.** `test/known/bugs/sums-repeat-keys-without-cluster-ports.sh`.
