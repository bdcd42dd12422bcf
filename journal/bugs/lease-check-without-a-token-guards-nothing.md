# A script's `LEASE.CHECK` without a token guarded nothing

**Found by** a tester, which was a model.

**How it showed.** A holder kept its token in a key that was bound to the lease. Once that had expired, the script passed `false`. The check failed alone: `pcall` caught it, and the rest of a transaction committed.

**Cause.** An argument of the wrong type, or a wrong number of them, was a failure like any other command's, and was found before the command was looked at.

**Fix.** For `LEASE.CHECK` both are refusals, as a malformed token already was.

**Test.** `TestACheckOfALeaseWithoutATokenUndoesEverything`.
