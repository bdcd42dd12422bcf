# A moment with one fast clock stayed in every deadline that was set then

**Found by** a tester, which was a model.

**How it showed.** Of three nodes one was down, and one an hour fast. Keys got `EX 30`, and all was mended. `EXPIRETIME` stayed an hour too late, so 100 of 100 keys were served late after a power cut, and for an hour after an import.

**Cause.** The deadline is taken by the latest that the time may be, so that nothing ends early. Nothing recorded how far off that could be, or put it right.

**Fix.** Such a deadline is stored with its spread. As soon as the clocks agree, the owner narrows it by the key's countdown, and stores that. Until then `EXPIRETIME`, and `EXPIREAT` with `GT` or `LT`, get `TRYAGAIN`.
If a power cut comes first, the key is overdue from the earliest that its deadline may be.

To refuse `EX` would have been simpler, but would stop every lock. To narrow all deadlines, with no spread, would move those of `EXAT` whenever the clocks step back.
My first version left the narrowing to the next tidying, and `TestOfTwoClocksThatDisagreeNeitherEndsALockEarly` showed a power cut that came sooner.

**Tests.** `TestADeadlineLosesTheErrorOfAWrongClock` and `TestADeadlineThatAPowerCutLeavesWideNeitherServesNorEndsAKey`. The tester's script passes.

**Cost.** One more write for each such key, whose `EXPIRETIME` may then include its margin of up to 250 ms. It needs format 5, so it waits for `upgrade finish`.
An export that is taken while the clocks still disagree has the latest deadline, since an earlier one could lose the key.
