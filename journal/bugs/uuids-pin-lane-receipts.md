# A few UUIDs kept all of a key's receipts alive

Row 55 of the list of known bugs, found by a tester, which was a model.

**How it showed.** With one UUID in 32 writes, all 96,000 receipts of a key stayed: 787 bytes for each UUID, where about 45 are promised.

**Cause.** A pack of 32 goes only when all of its receipts can.

**Fix.** A round's single-use ids go into packs of their own. The script now leaves 3,062 receipts, and 35 bytes for each UUID. Nothing new is stored.

Sorting has a trap. A search stops at the newest pack that has the lane, so a lane with two ids in one round, in two spellings, could have its later receipt hidden behind its earlier one. So sorting keeps only each lane's latest.
Rewriting the survivors of a nearly dead pack would be more general, but has that trap across all packs, and starts their window anew.

**Tests.** `TestSingleUseIDsKeepNoLaneReceiptAlive` and `TestSortingReceiptsHidesNone`.

**Cost.** A mixed round is copied once more, and makes one more pack. A lane's last receipt still keeps its pack for the window, which follows the number of lanes that end.
