# redis-py's cluster clients stopped renewing a lease after a short outage

**Found by** a tester, which was a model.

**Cause.** A cluster client that can make no connection raises `RedisClusterException`, which is no `RedisError`. The renewer put up only with the latter, and died. The lease ran out 8 s after the cluster was back.
The block was told, so nothing was answered wrongly. A waiter's cleaning up had the same filter.

**Fix.** Leases and lines share one list of a client's errors, with both.

**Test.** `test_a_lease_is_renewed_after_a_cluster_client_found_no_node`.
