# A new `Watch` waited 5 s for a machine that was switched off

**Found by** a tester, which was a model (row 39 of the known bugs).

**Cause.** Its connection was dialled with the usual limit of 5 s, and no watchdog.

**Fix.** It had been mended by reading, without a test: see [watches](../watches.md#how-long-silence-can-last). The first try has 1.8 s. The script's longest wait is now 1.87 s.

**Test.** `TestOpeningAWatchHasItsOwnLimit`. I added it after the fix, and it cannot be built against that release.
