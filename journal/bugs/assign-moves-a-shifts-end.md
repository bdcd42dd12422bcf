# `Assign` moves the end of a driver's shift

**Found by** a tester, which was a model. No release had it.

**How it showed.** After three rides, 8 of 20 drivers whose lease had no hash tag got "the key counts a shift with another end" from their quota.

**Cause.** [An earlier fix](assign-forgets-minutes-without-rename.md) copied an expiry by the time left, which added a millisecond now and then. I had noted that as a cost, and widened the test to 10 s. The test had been right.

**Fix.** The script copies the deadline, and leaves an expiry alone that is equal already. **Cost:** a copy goes by the time of day.

**Test.** `TestAssignKeepsTheEndOfAShift` failed before, and the widened test is exact again. The script passes.
