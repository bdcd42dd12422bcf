# A transaction of 1,000 steps failed if its first key was read-only

**Found by** a tester, which was a model. It ran in stock clients, and failed in all three packages.

**Cause.** [The step that they put in front](read-only-first-key-fails-a-transaction.md) made 1,001.

**Fix.** From `upgrade finish` on, a first step `REG.FLOOR` or `REG.STAMP` does not count.

**Tests.** `TestTheStepThatAClientPutsInFrontIsNotCountedAfterTheFinish` failed without the fix. `read-only-first-step` and `TestAGoClientNeedsNoRightToWriteWhatItReads` send such a transaction through go-redis, ioredis, node-redis and the Go client.

**Cost.** None. That step's few bytes still count toward a transaction's 2 MiB.
