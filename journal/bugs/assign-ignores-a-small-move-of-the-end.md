# `Assign` ignored a small move of a shift's end

**Found by** a tester, which was a model, in [my third fix](assign-moves-the-end-after-a-step.md) of this script. No release had it.

**How it showed.** A shift's end was moved by 900 ms. The copy kept the old end, and a driver with 600 of 600 minutes got 400 more before the new one.

**Cause.** The script took ends within a second of each other for equal. I had recorded that as a cost, but it was a wrong answer.

**Fix.** The threshold is gone. The note has each key's end, so the script knows whether one has changed. **Cost:** four more numbers in the note.

**Test.** `TestAssignKeepsTheEndOfAShift` now moves the end by 1 ms, and failed before. The script passes.
