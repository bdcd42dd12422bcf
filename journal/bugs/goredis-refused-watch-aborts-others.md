# A refused `WATCH` aborted a later caller's transaction

**Found by** a tester, which was a model (row 38 of the known bugs).

**Cause.** go-redis and redis-py send no `UNWATCH` after a `WATCH` that failed, so the refusal stayed on the pooled connection.

**Fix.** The refusal is forgotten as the pool hands the connection out. go-redis shows that only by its health check's `SetDeadline`, which it calls nowhere else; redis-py by `can_read` or `acquire_connection`.
Dropping the flag altogether would let a caller that ignores the error run unguarded. Closing the connection would fail the next `Watch`, which go-redis does not retry. The JavaScript clients have no pool, and keep a node's behaviour.

**Test.** The case `refused-watch`. At first it passed on the old go-redis package, since it followed the refusal only with an unguarded transaction. With a guarded one too, it failed.
