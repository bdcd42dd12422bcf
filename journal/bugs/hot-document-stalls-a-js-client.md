# A hot document stalls a JavaScript client

**Found by** a tester, which was a model.

**How it showed.** Callers shared one ioredis client, with 2,000 reads and 2,000 writes a second of one value. At 1,100 bytes 92% got `TRYAGAIN`, and at 1,000 none. f835d525's package has it too.

**Cause.** Only small reads of one key take ids, so each other pair of a read and a write takes its own round trips.

**Fix.** While a connection falls behind, no write waits for a read, whatever its size or keys. That is when a command is still open as another comes a tenth of the timeout later, or at half of a `commandTimeout`. Python and Go share no connection among callers.

**Not chosen.** Ids for larger reads would [fill the receipts](package-reads-fill-the-receipts.md), and only move the edge.

**Test.** "large reads and writes stop taking turns when other callers queue behind them" failed before. The script passes at 1,100 bytes, and with `MGET=1`.

**Cost.** If the connection is lost in such a hurry, those reads get `TRYAGAIN`, though the writes behind them may have run.

**Still open.** A batch holds 64 KiB and takes two round trips, so 2,000 pairs a second still fail from about 4,000 bytes, where a stock client does not. `test/known/bugs/hot-document-stalls-a-js-client.sh` now has 8,000.
Batches of 1 MiB carried 16,000 bytes in one run. They were left out, since on a narrow link one would outlast its timeout.
