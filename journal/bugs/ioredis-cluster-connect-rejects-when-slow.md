# With replies of 0.4 s, an ioredis `Cluster`'s `connect()` failed

**Found by** a tester, which was a model, among the newest fixes.

The timer was raised only after it had run out, so the first try always failed. `slow-start` missed it, since it waits for a later try.
The fix is in [ioredis-cluster-waits-on-frozen-node.md](ioredis-cluster-waits-on-frozen-node.md). The test is "a Cluster connects at its first try on a slow network".
