# `Update` gave its value with another's version

**Found by** a tester, which was a model.

**How it showed.** Two updates shared a swap. A `CompareAndSwap` from the first one's result was applied, and erased the second.

**Cause.** Every update of a swap got the swap's version, though only the last value was ever stored. If the last undid the first, no swap was sent, and both got the version that was still current.

**Fix.** An update that a later one of its swap overwrites gets the version from before the swap. That is never current again, so a swap from it fails and a `Wait` returns at once. A batch that changes anything is always written. On an absent key the earlier version would be 0, which can come back, so there a swap ends with the update that makes the key.

**Test.** `TestOnlyTheLastValueOfASwapHasItsVersion`.

**Cost.** One more round trip when several updates meet an absent key.

**What I rejected, and got wrong.** Returning the swap's last value would be a true pair, but callers count with what their own function returned. A version that no register has, such as the largest, would stick in any cache that keeps the highest.
