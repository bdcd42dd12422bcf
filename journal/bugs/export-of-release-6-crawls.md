# An export from release 6 took over a minute for one key

**Found by** a tester, which was a model.

**How it showed.** The export of a nearly empty cluster of release 6 took over 70 s. That release's own took 2 s.

**Cause.** Since [an earlier fix](export-holds-half-a-transaction.md), each slot got two views and two scans there, even an empty one.

**Fix.** The exporter first lists the keys of a range of slots, and skips the slots that have none. It lists those of all prefixes: an old node joins pages, so a filtered list could miss a key that is renamed between two. A user's rights filter the list too, so only a user who may read every key skips slots.

**Tests.** `TestAnExportFromRelease6TakesNoViewOfAnEmptySlot` and `TestOnlyAUserWhoSeesAllKeysSkipsSlotsAtAnOlderNode` fail without the fix. The script passes in 2 s, as its control does.

**What is left.** A team's user, and a cluster with keys in most slots, are as slow as before. A team's export causes one `NOPERM`. By reading, a slot of several pages of deleted keys could pass for empty, if all its live keys were renamed during the listing.
