# A full pool cost a lease beside a slot that was down

**Found by** a tester, which was a model.

**How it showed.** 100 calls a second to a slot that was down used up the pool of go-redis, or of redis-py. A lease of 5 s in a sound slot was lost.

**Cause.** Renewals borrowed from the pool, and each such call keeps a connection for 5 s.

**Fix.** Renewals have [a path of their own](../renewals-have-their-own-path.md). Python's had been moved already, for another bug.
The release had the same fault. Python and JavaScript now renew until it is answered, [for 10 s at most](ended-block-keeps-its-lease-for-ever.md), and Python sends it apart if the pool refuses. A Go block that has renewed releases on its own pool.
A Go block that ends before its first renewal still releases through the client's pool. If that takes longer than the lease lasts, it gets `ErrLeaseLost`.

**Test.** `TestABlockNeedsNoPooledConnection` in `test/clients/go`. `test_a_block_is_released_though_the_pool_is_full` and `test_a_lease_is_kept_while_its_release_waits` in `test/clients/python/test_leases.py`.
"need no member of a pool" and "go on while the release waits behind the work's commands" in `test/clients/node/leases.test.js`.
