# `REG.RESOLVE` denied a write that ran

Row 7 of the list of known bugs, found by a tester, which was a model. After a rolling restart, well within the retry window, an `INCR` whose lane had moved on got `NOTAPPLIED`. Only the old owner had known, in memory, that the lane had moved on.

The cause, the fix, the tests and the cost are in [finished-id-runs-twice](finished-id-runs-twice.md).
