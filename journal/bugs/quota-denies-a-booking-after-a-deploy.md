# A newer client's repeat of a booking got `IDREUSED`

**Found by** a tester, which was a model.

**How it showed.** Release 6's Go client booked under a stored id. The newer client's repeat got `IDREUSED`, and not the first result.

**Cause.** The script and its keys had changed, and a receipt's hash covers both.

**Fix.** The second key, which was meant to mend [the quota that starts again](quota-starts-again-within-its-shift.md), is gone. No release had it. The call is release 6's again.

**Test.** `TestAShiftsQuotaWritesNoKeyButItsOwn` shows that there is no second key. Nothing compares the script with the released one. The tester's script passes.

**Cost.** That bug was open again, until the server was mended for it.
