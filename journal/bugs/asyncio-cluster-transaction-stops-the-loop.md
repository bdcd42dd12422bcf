# A transaction of an asyncio `RedisCluster` stopped the event loop for good

**Found by** a tester, which was a model, after an outage: 4 runs of 4. Stock redis-py 7.4 hangs too.

**Cause.** For each command of a transaction, redis-py joins a thread with a loop of its own, to find the slot. If the client has to connect, that thread waits for a lock which a task of the blocked loop may hold.

**Fix.** A wrapped client's transactions use no thread. It is shown one node, so a queued command needs no slot, and the client connects at `execute`.
To ignore the need to connect after the first success would have left the same hang at the start.

**Test.** `test_an_asyncio_clusters_transaction_does_not_stop_the_loop_that_is_connecting` hung before. The tester's script passes.

**Cost.** A transaction on two slots is refused by the node, and no longer by redis-py.
