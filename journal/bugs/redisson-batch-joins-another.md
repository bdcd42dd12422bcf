# A step of a failed Redisson batch ran in another's transaction

**Found by** a tester, which was a model, by reading. The test then showed it.

**How it showed.** A `REDIS_WRITE_ATOMIC` batch lost its socket. Its caller, which hears of that only at `execute()`, added a step. That step was committed by another batch's `EXEC`.

**Cause.** At a step's failure Redisson returns the connection to its pool, but the batch goes on using it. The jar's gate only asked whether the socket was within a `MULTI`.

**Fix.** A step does not name its batch, but an `EXEC` comes with the list of its own steps. The gate compares that with the steps that it has passed, and closes the socket if they differ. It also refuses anything else within a `MULTI`.

**What I rejected.** Closing such a connection for good. By its source, Redisson would then never get its place in the pool back.

**Cost.** The innocent batch is aborted.

**Test.** `strayStep` in `test/clients/java/src/RedissonOutages.java`. With the old jar the stray step ran.
