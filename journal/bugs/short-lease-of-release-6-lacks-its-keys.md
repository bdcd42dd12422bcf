# An export from release 6 had a short lease without its keys

**Found by** a tester's load, after [the fix before](export-of-release-6-drops-a-lease.md). The tester was a model.

**How it showed.** A script acquired leases of 20 ms, and bound a key to each. Exports from nodes of release 6 had a lease without its key.

**Cause.** What release 6's view sets aside goes on ageing. For a lease that had run out there, the export took the present state, whoever held it. The view hid that holder's bound keys.

**Fix.** Such a lease is written only if it has had one holder since before the slot's bound keys were noted. For that, a slot with leases is gone through once more: one pass could go by a key just before it was bound to a lease that came later in the pass.
With another holder, the export looks at the lease for up to a second. If it sees it free, the lease has not lasted throughout, and is left out. Otherwise the slot is read again, and after 16 tries the export fails and names the key.

To fetch the new holder's keys was ruled out. That takes a pass over the slot, during which a short lease changes hands again.

**Test.** `TestAnExportFromRelease6HasNoShortLeaseWithoutItsKey` fails without the fix. The script passes. The race within one pass was found by reading, and has no test.

**Cost.** A third reading of each slot with leases, at nodes of release 6 alone. An export from those fails if a lease is shorter than a slot's reading, keeps changing hands and is never free. The error says to export from upgraded nodes, which needs no finish.
