# A lower rate shuts a user out

**Found by** a tester, which was a model. After a busy user's rate was lowered from 20,000 to 100, all its commands were refused, by the arithmetic for 200 s.

**Cause.** [The fix](higher-rate-keeps-a-debt.md) that reprices a debt did so in both directions, and took the one second of burst for debt.

**Fix.** A change of rate never lengthens a wait. **Cost:** a real debt is paid at the old, higher rate.

**Test.** `TestALowerRateLengthensNoWait` failed before. The script passes.
