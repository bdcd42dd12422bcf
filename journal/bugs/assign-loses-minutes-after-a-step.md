# `Assign` wipes a driver's minutes after the clocks step forward

**Found by** a tester, which was a model. It came with [my fix](assign-moves-a-shifts-end.md), and no release had it.

**How it showed.** A driver with 590 of 600 minutes was given 20 more.

**Cause.** After such a step a key keeps its time, but its deadline lies in the past. Copying that deadline deleted the copy.

**Fix.** A copy gets the time that is left. It then gets the very deadline only if the two agree within a second. **Cost:** after a step, a copy's end differs from the original's.

**Test.** `TestAssignKeepsTheMinutesWhenTheClocksStepForward` failed before. The script passes.
