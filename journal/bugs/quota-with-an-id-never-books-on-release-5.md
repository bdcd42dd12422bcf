# On release 5, a quota never booked under the caller's id

**Found by** a tester, which was a model.

**How it showed.** `Take` with `WithID` got `NOTAPPLIED` at its first attempt.

**Cause.** The call with two keys was refused. The client confirmed that by `REG.RESOLVE`, which closed the id, and then used that id for the call with one key.

**Fix.** The second key, which was meant to mend [the quota that starts again](quota-starts-again-within-its-shift.md), is gone. No release had it.

**Test.** `TestAShiftsQuotaWritesNoKeyButItsOwn` shows that there is no second key. It does not run release 5. The tester's script passes.

**Cost.** That bug was open again, until the server was mended for it.
