# Lettuce and Redisson went on with a transaction on their next connection

**Found by** a tester, which was a model, in Lettuce and Spring as the jar set them up. Trying the same on the other libraries found it in Redisson's `REDIS_WRITE_ATOMIC` batch. Jedis is sound.

**How it showed.** The agent was restarted between two of a caller's commands. After a `WATCH`, the `EXEC` overwrote another client's write. Within a `MULTI`, the later steps ran alone, and the error said that nothing had run.

**Cause.** Both libraries replace a socket unseen. To turn that off would leave the client dead after any restart.

**Fix.** The jar gives each socket a gate, which fails a step unless that socket has seen its `MULTI`. After a lost `WATCH` it sends one without keys before the `MULTI`, so that the agent aborts the transaction.
Spring needs Lettuce's resources as well as its options for that, so `ForSpring` makes its factory. `EXEC without MULTI` now counts as unknown. A stopping agent also waits for a connection with a `WATCH`.

**What I rejected.** Opening a doomed `MULTI` on the new socket. The gate does not see a `DISCARD` that Lettuce has refused while it had no socket, so ordinary commands would have been queued.

**Test.** `test/clients/java/src/Transactions.java`.

**What was left.** An asynchronous caller that does not look at the failure of its `WATCH` or `MULTI`. [A later fix](lettuce-leaves-a-multi-open.md) covers that, and replaces the gate for Lettuce.
