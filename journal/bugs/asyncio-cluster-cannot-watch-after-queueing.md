# An asyncio cluster's transaction could not watch after it had queued a command

**Found by** a tester, which was a model, in [the fix that keeps transactions in their loop](asyncio-cluster-transaction-stops-the-loop.md), which caused it. No release had it.

**How it showed.** `pipe.incr("a")` and then `await pipe.watch("a")` raised `CrossSlotTransactionError`. Nothing was sent.

**Cause.** A queued command noted slot 0 in place of its own, and `WATCH` compared its key's slot with that.

**Fix.** Slot 0 is noted only at `execute`, if there is no other.

**Test.** `test_an_asyncio_clusters_transaction_may_watch_after_it_has_queued` failed before.
