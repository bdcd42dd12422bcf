# An extended shift's quota starts again after the clocks step back

**Found by** a tester, which was a model.

**How it showed.** After the recipe's `PEXPIREAT` and a step back, 1,200 of 600 minutes were booked.

**Cause.** That of [the quota that starts again](quota-starts-again-within-its-shift.md). The second key that was tried there did not help: the extension moved only the count, and the next call set that key by the stepped clocks.

**Open.** The test is `test/known/bugs/extended-quota-starts-again.sh`.
