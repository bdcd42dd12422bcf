# A quota overwrote a key beside it

**Found by** a tester, which was a model.

**How it showed.** `QuotaUntil` on `shift:{17}` replaced the application's own `shift:{17}:end` with an empty value that expired.

**Cause.** The script set its second key, whatever that held.

**Fix.** The second key, which was meant to mend [the quota that starts again](quota-starts-again-within-its-shift.md), is gone. No release had it.

**Test.** `TestAShiftsQuotaWritesNoKeyButItsOwn`. The tester's script passes.

**Cost.** That bug was open again, until the server was mended for it.
