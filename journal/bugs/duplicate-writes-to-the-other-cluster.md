# A copy of a client for another cluster wrote to the first

**Found by** a tester, which was a model (row 26 of the known bugs).

**How it showed.** `client.duplicate({ port: B })` answered `OK`, and cluster A had the value. The same happened with a copy of go-redis's options, and of a redis-py pool's settings.

**Cause.** All that was made from one set of options shared one list of nodes and one cluster id. B looked like an intruder at the client's address, so the package failed over to A.

**Fix.** What is known is kept for each address that the library dials. The setting `nodes` belongs to the original's address alone. A JavaScript cluster client's other startup addresses serve for
failover once the cluster's id is known, and so can be checked.

In a bundle the package cannot reach node-redis's `duplicate`, whose `socket` replaces ours and so drops the ids in silence (row 62, by reading). I found no way to notice that afterwards, so `exactlyOnce` throws if it cannot find the library.
That also stops bundles that never call `duplicate`. Sentinel and Unix sockets, which were wrapped wrongly or not at all, and node-redis's `rejectInFlight` are refused too. Given for a single call, `rejectInFlight` cannot be seen, and counts as a cancellation.

**Test.** The case `duplicate`, which failed for all JavaScript clients, both of go-redis, and redis-py's plain ones. Each language has a test of the refusals.
