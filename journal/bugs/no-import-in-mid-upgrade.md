# Release 6's import stopped half-way in mid-upgrade

**Found by** a tester, which was a model.

**How it showed.** Before `upgrade finish`, this release's import refuses. That of release 6 wrote the plain keys, and failed at the first lease. A restored key then repeated a version of the lost cluster.

**Cause.** Before the finish, upgraded nodes refuse to restore a lease or a large collection, but took plain keys. Release 6's import raises the floors last, and so never got there.

**Fix.** Every release's import begins by shutting old ids out of its slots, with `REG.RAISEFLOOR ... IDS`. An upgraded owner now refuses that before the finish, and names `upgrade finish`. So any import stops before it writes.

To let it run was ruled out by reading. Format 6 has no place for a restored lease's old token, so either that token would guard writes again, or the bound keys would be left out.

**Test.** `TestRelease6sImportIsRefusedBeforeItWritesDuringAnUpgrade`. Without the fix the import stopped after 42 of 60 registers.
The tester's script demanded that the import succeed, and so still exits with 1. It now shows "stopped after 0 of 2 registers" and no restored key.

**Cost.** Release 6's import of a backup with only plain keys worked in mid-upgrade, and is now refused too. So is `REG.RAISEFLOOR ... IDS` by hand.
