# An export from release 6 lacked a lease that changed hands

**Found by** a tester, which was a model.

**How it showed.** A script released a lease and acquired it for the next holder, so it was never free. 30 of 30 exports from nodes of release 6 lacked it, and exited with 0.

**Cause.** [An earlier fix](export-holds-a-lease-without-its-keys.md) wrote a lease only if it had the same token before and after the reading.

**Fix.** After all other keys, each lease is read again under the view, and goes to the holder that the view shows. Leases that only the view has listed are read too. If the view shows none, the rule for other keys applies: the present state is taken if the key may have run out in the view.

**Test.** `TestAnExportFromRelease6HasALeaseThatChangesHands` fails without the fix. The script passes, with 0 of 30, and so does its control.

**Cost, and what is left.** One more read for each lease. A lease that both runs out and changes hands during the reading can now come without its new holder's bound keys. Release 6 does not tell whether it was free in between, and to lack it seemed worse.
Under the tester's load, with leases of 20 to 400 ms, 19 of 95 exports had such a lease, and 0 of 50 before the fix. With leases of ten minutes, 0 of 58 had. [A later fix](short-lease-of-release-6-lacks-its-keys.md) ended that.
That load also deletes leases, and exports still hold keys of leases that ended meanwhile. An import leaves those out.
