# A cancelled `WATCH` stayed on the pooled connection

**Found by** a tester, which was a model, among the newest fixes.

My fix caused it. A task that is cancelled just as its `WATCH` is answered makes redis-py disconnect, and send no `UNWATCH`. Guards now outlive the socket, so the next caller's pipeline got this one, and failed.

A `WATCH` whose reply the caller has not read counts as refused, which the pool forgets. The test is `test_a_cancelled_watch_leaves_no_guard_in_the_pool`.
