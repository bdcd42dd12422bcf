# Some unknown outcomes of the Go client had no id

**Found by** a reading of the manual against the specification, by a tester, which was a model (row 62 of the known bugs, and the eighth contradiction).

**How it showed.** `ErrUnknown` had an empty `ID` from `Update`, from a reply of the wrong shape, and from a `TryAcquire` whose first renewal failed. `Exec` and `TryAcquire` could not be finished `WithID`. Other cancelled calls did have their id.

**Cause.** A swap is shared, and takes a new id whenever its old one is closed. So no one id told the fate of an update whose caller had left.

**Fix.** A caller that gives up interrupts the swap's attempts, which fixes its id and retires its lane, as for any cancelled call. The other updates go on under that id alone. If it turns out closed, perhaps by the caller's `Resolve`, they start again without the one that left. A reply is decoded before its lane is used again. `TryAcquire` takes `WithID`, and renews before it hands out a grant of unknown age. `ExecWith` is `Exec` with options, since that one's arguments are variadic.

**Test.** `TestUpdateInDoubtHasTheOnlyIDThatCanApplyIt`, `TestUpdateThatRunsOutOfTimeHasAnID`, `TestAGrantInDoubtCanBeFinishedWithItsID`, `TestAGrantThatCannotBeRenewedIsReleased`, and a check in `TestOutcomeOfAWrite`.

**What is left.** An `Update` is settled by `Resolve`, and not finished `WithID`: its function's result is gone with its caller.

The godoc of `Resolve` also disagreed with the manual on whether outages count toward the retry window (the sixteenth contradiction). They do not: with a window of 4 s, ids were resolved after 15 s
with all three nodes frozen, and with two. Only the godoc changed.
