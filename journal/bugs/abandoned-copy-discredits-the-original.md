# A copy that had only been started gave its original a sign

**Found by** a tester, which was a model, in the fix of [the refilled disk](refilled-disk-keeps-its-sign.md).

**How it showed.** Two copies were started, got no vote, and were given up. Their untouched originals then counted as old, and every slot stayed down.

**Cause.** A copy erases its grants at once, so it had shed its past at once, and its position leapt above its original's.

**Fix.** It leaps only once some slot has trusted it.

**Test.** `TestACopyThatIsNeverTrustedLeavesItsOriginalSound`, and its mistake.
