# A scan of one old node is empty

**Found by** a tester, which was a model. The changelog's advice to scan one node gave 0 of 300 keys at the cluster port of a node of release 6.

**Cause.** That release [leaves the list to another node](cluster-clients-find-no-keys.md).

**Fix.** An upgraded node [shows ioredis only itself](nameless-ioredis-loses-its-watch.md), and the script passes. The test is `TestIoredisIsShownOnlyTheNodeThatItAsks`.

**What is left.** Other libraries, and an ioredis that has asked an old node, still reach release 6's cluster ports, which answer as that release's manual says. So the changelog says to ask all primaries until every node is upgraded.
