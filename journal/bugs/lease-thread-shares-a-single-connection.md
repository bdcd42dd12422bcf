# Python's leases used connections that were not theirs

**Found by** a tester, which was a model, in two ways with no fault.

**How it showed.** With `single_connection_client` and redis-py 5.0.2, writes inside a lease block raised `ValueError` though they had run, and the lease was lost.
With redis-py 8, 200 tasks waited for a lease, and at its release over half of them got `MaxConnectionsError`.

**Cause.** Only a waiter's `REG.WAIT` had a connection apart. The block's hidden thread renewed through the client, whose single connection has no lock before redis-py 5.3. And all waiters wake at one change, and asked again through the pool together.

**Fix.** The client carries only what the program's own call does alone: its first request, and the release. Later requests, the cleaning up after a failed wait, and the renewals go apart. The cleaning up had a hidden thread too.
Asyncio's blocks do the same, so a `BLPOP` on a single connection or a full pool holds up no renewal.

To send the first request apart as well would be simpler, but every free lease would then cost a dial.

**Cost.** A block that outlasts a third of its lease opens one more connection.

**Test.** `test_a_block_leaves_its_clients_connections_to_the_programs_threads` and `test_waiters_that_wake_together_need_no_pooled_connection`. Three older tests put their faults into the client's `execute_command`, its pool or the module that made the thread, and now put them where those have moved.
