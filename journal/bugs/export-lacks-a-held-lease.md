# An export lacked leases that were held throughout

**Found by** a tester, and by a review of the design. Both were models.

**How it showed.** In a slot of a million keys, an export lacked 14 of 16 renewed leases, and all their bound keys.

**Cause.** A view set a key aside only before a write to several keys, and judged that copy by the present time. Renewals did not reach the copy, so it expired.

**Fix.** A view keeps the time at which it began, with its own copy of what the owner knew of earlier tenures' clocks. The owner sets a key aside before any first change to it, at the two places where it proposes one: a seal, and a removal. Scans and dumps ask one function whether the view shows a key.
That replaces the special cases for transactions, for bound keys and for a collection's first page. Any value of over 32 KiB is shared with its original and not copied, since even the tidying of its receipts now sets it aside.

**Before the upgrade.** An owner of release 6 is known by its views' lower ids. To refuse it would leave operators without a backup just when they upgrade. So the exporter first notes the slot's keys that can end by themselves, and at the end reads again those that the view has not shown, and all leases.
Such a key with a short life may then be newer than the rest of a transaction that wrote it. That cannot be known from outside, and the export says how many slots it has read so. A key whose expiry was set and removed again during the reading can still be missed there.

**Tests.** `TestACutShowsTheMomentAtWhichItBegan`, `TestAnExportFromRelease6LacksNothingThatLasted` and the seeded `TestARestoredSlotIsOneMomentOfTheOriginal`. The script passes. The seeded test failed when the frozen time, the setting aside of single writes, or the end of a reply at a page was taken out, and with the restore of release 6.
`TestACutKeepsTheClockOfALeaseThatItHasSetAside` now counts the lease's time from the view's start.

**Cost.** Writes to one key take memory for a view too. On a full node a very large and busy slot can therefore fail an export, if what changes during its reading passes [the views' share](views-pass-the-memory-limit.md).
