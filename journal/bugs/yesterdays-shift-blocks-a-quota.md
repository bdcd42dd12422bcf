# After a power cut, an earlier shift blocked a quota

**Found by** a tester, which was a model.

**How it showed.** With a member away, the next shift's `Take` got `TRYAGAIN` until it gave up.

**Cause.** The last shift's second key outlived it by a day, and so was overdue.

**Fix.** The second key, which was meant to mend [the quota that starts again](quota-starts-again-within-its-shift.md), is gone. No release had it.

**Test.** `TestAShiftsQuotaWritesNoKeyButItsOwn` shows that there is no second key. It cuts no power. The tester's script passes.

**Cost.** That bug was open again, until the server was mended for it.
