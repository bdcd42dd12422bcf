# One slow clock, with a node down, made `EXAT` an hour late

Row 20 of the list of known bugs, found by a tester, which was a model.

**How it showed.** One clock of three was an hour slow, and another node was down. Keys set to end 6 s later were still there after both were mended, with a `TTL` of 3589.

**Cause.** Of two clocks that disagree, nobody can tell which is right. The deadline was turned into time left by the slower, once and for good.

**Fix.** While the bounds on the time of day are over half a second apart, a write that would set such an expiry is undone and gets `TRYAGAIN`, also inside a script or a transaction. It leaves no receipt. An expiry after a given time needs no time of day, and goes on.

Two other ways were not taken. Ending every key at its deadline too would let a jump of all wall clocks end locks early. Marking the expiry as uncertain needs a new format, and would still serve the key late for as long as the clocks disagree.

**Tests.** `TestAnExpiryAtATimeOfDayWaitsUntilTheClocksAgree`. `TestOfTwoClocksThatDisagreeNeitherEndsALockEarly` used to set such an expiry beside the wrong clock. It now demands the refusal, and sets it once the third node is back.

**Cost.** With a wrong clock and no majority of right ones, `EXAT`, `EXPIREAT` and their kin are refused. The tester's script passes because all of its writes are.
