# An import made an ended lease's token valid again

**Found by** a tester, which was a model.

**How it showed.** North held a lease during an export. South held it later, and wrote under it. After an import, north's old token passed `IFLEASE`, and overwrote that.

**Cause.** A restore granted the exported token.

**Fix.** No cluster can tell what became of a lease after its export. So a restored lease is always a new grant to the same holder, and its token is its new version, which an import takes from the clock. The head keeps the exported token for one use: `REG.RESTORE ... BOUND` may name it, so that a repeated import can still finish the lease's keys.

Such a version would lift its slot's floor over the other keys if the lease ended during the import. So leases have a pass of their own, after the plain keys.

**Tests.** `TestARestoredLeaseHasANewToken` fails if the old token is granted. The script passes. `TestExportAndImport`, `TestBoundKeysSurviveABackup` and `TestDumpAndRestore` demanded that the old token work, and were changed.

**Cost.** A holder cannot renew or release a restored lease with the token that it has, and waits for its end like anyone else. A file with leases is read once more.

**What is left.** A lease that an earlier release has restored keeps its token until it ends. Nothing marks it.
