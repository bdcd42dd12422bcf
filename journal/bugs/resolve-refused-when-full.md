# `REG.RESOLVE` could not settle a write on a full node

A tester, which was a model, found it after a fault run with full memory.

**How it showed.** For an id that never arrived, both `REG.RESOLVE` and the write got `OOM`, which says nothing of earlier attempts.

**Cause.** Closing an id takes a receipt, and that had no claim on the room beyond the limit.

**Fix.** It shares the twentieth that renewals have, also on an absent key. Beyond that it is refused, since `NOTAPPLIED` must be stored to be final, and the last twentieth is for the deletes that end the shortage.

**Test.** `TestEachLevelAllowsLess`. `TestFullMemoryTakesNoNewReceipts` had demanded the refusal.
