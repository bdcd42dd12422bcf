# An extended shift's quota started again after the clocks stepped back

**Found by** a tester, which was a model.

**How it showed.** After the recipe's `PEXPIREAT` and a step back, 1,200 of 600 minutes were booked.

**Cause, fix and cost** are those of [the quota that started again](quota-starts-again-within-its-shift.md). The second key that was first tried there did not help: the extension moved only the count. The register keeps whichever deadline the count had last.

**Test.** The extension in `TestACountDoesNotStartAgainWithinItsPeriod` failed before. The script passes.
