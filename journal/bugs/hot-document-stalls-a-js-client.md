# A hot document stalls a JavaScript client

**Mended in part.** A first fix was undone. **Found by** a tester, which was a model.

**How it showed.** Callers shared one ioredis client, with 2,000 reads and 2,000 writes a second of one value. At 1,100 bytes 92% got `TRYAGAIN`, and at 1,000 none. f835d525's package has it too.

**Cause.** Only small reads of one key take ids, so each other pair of a read and a write takes its own round trips.

**The fix that was tried** (057c4c2d). While a connection fell behind, no write waited for a read. The script passed at 1,100 bytes and with `MGET=1`, but not at 4,000, where a batch's 64 KiB are too few.

**Why it was undone.** If the connection was lost in such a hurry, the reads failed though the writes behind them had run. I had taken that for a mere cost. A second tester showed a pipeline that deleted items which it had not read.

**The fix that stays.** Larger reads take ids too, as far as the batch has as many bytes yet to write. So receipts at most double what a batch stores, and a small write behind large reads still [fills none](package-reads-fill-the-receipts.md).
The agent had the same stall, and the three implementations share the rule. Of 24,000 calls, on four shared cores, these failed:

| Value | JavaScript, before | After | Agent, before | After |
|--:|--:|--:|--:|--:|
| 1,100 bytes, three runs | 22,214 to 22,912 | 0 | 23,641 to 23,863 | 0 |
| 2,000, one run | | 2,143 | | 0 |
| 4,000, one run | | 20,289 | | 19,103 |

**What is left** is the batch's 64 KiB for two round trips, of which the first learns the size. With batches of 1 MiB, JavaScript passed at 4,000 and 16,000 bytes, and not at 60,000.
That was not kept: three fault tests end a batch by its size, and more writes would be in doubt after each fault. It is the next thing to try.
Large reads between small writes, and reads of several keys (`MGET=1`), still take a round trip each.

**Tests.** The case `replaced-document` failed for every package and the agent before. `test/known/bugs/hot-document-stalls-a-js-client.sh` passes at its former 1,100 bytes, and now has 4,000.
