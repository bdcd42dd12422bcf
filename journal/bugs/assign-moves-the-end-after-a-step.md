# `Assign` moves a shift's end after the clocks step

**Found by** a tester, which was a model, in [my second fix](assign-loses-minutes-after-a-step.md). No release had it.

**How it showed.** After a step of 2 s either way and one `Assign`, the driver's quota said "another end".

**Cause.** The copy's deadline then differs from the original's. The script took that for a change, and gave the original the copy's.

**Fix.** It compares the times that are left, and leaves an expiry alone if they agree within a second. **Cost:** a smaller change of one place's expiry does not reach the other.

**Test.** `TestAssignKeepsTheMinutesWhenTheClocksStepForward` failed before, with the end added. The script passes.
