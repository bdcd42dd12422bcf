# A hot document stalls a JavaScript client

**This is open.** Its fix was undone. **Found by** a tester, which was a model.

**How it showed.** Callers shared one ioredis client, with 2,000 reads and 2,000 writes a second of one value. At 1,100 bytes 92% got `TRYAGAIN`, and at 1,000 none. f835d525's package has it too.

**Cause.** Only small reads of one key take ids, so each other pair of a read and a write takes its own round trips.

**The fix that was tried** (057c4c2d). While a connection fell behind, no write waited for a read. The script passed at 1,100 bytes and with `MGET=1`, but not at 4,000, where a batch's 64 KiB are too few.

**Why it was undone.** If the connection was lost in such a hurry, the reads failed though the writes behind them had run. I had taken that for a mere cost. A second tester showed a pipeline that deleted items which it had not read.

**Not tried.** Ids for larger reads, which would [fill the receipts](package-reads-fill-the-receipts.md) unless they are limited to the size of the batch's own writes. Ids for reads of several keys with one tag.

**Test.** `test/known/bugs/hot-document-stalls-a-js-client.sh`.
