# One dead node cut a node of the grid's short row off from a slot

**Found by** the seed 531079001. Its epoch of 1,496 had nothing to do with it.

**Cause.** Seven nodes formed a grid of three columns, and one row held all of the slot's members. The lone node of the last row has no corner in its own row, so its only way to that row was the first column's node, which was dead. It reached no member, and so had no guide either.

**Fix.** Where its own row lacks the corner, the next node of the far one's column stands in. That is tried second, so it costs a link only after a failure.

**Test.** `TestAForwarderInAShortRowOutlastsItsOnlyCorner`.
