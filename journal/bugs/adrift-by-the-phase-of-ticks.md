# Two cut-off nodes without copies were slow to refuse

**Found by** a developer, which was a model, when another change moved the simulator's random numbers and `TestNodesWithoutCopiesRefuseEverySlotAtOnce` failed.

**How it showed.** Two empty nodes are cut off together. Long afterwards, the first request for a slot waited 75 ms for its refusal. That was so at 21 of 50 phases of their ticks, and the test had had a lucky one.

**Cause.** A node counted as adrift only while some peer asked it for heartbeats. A peer that has just heard it does not ask, so the count began again and again.

**Fix.** Frames that arrive count too. **Test:** `TestNodesWithoutCopiesAreAdriftAtAnyPhaseOfTheirTicks`.

**What it did to two other checks.** With the fix, two heuristics were no longer missed by their tests. A member of a crowd got 970 frames a second with the rest after a failed search and 1,312 without, so that test's limit went down from 1,536 to 1,152.
That a failed search keeps its members in view is now shown by the new test.
