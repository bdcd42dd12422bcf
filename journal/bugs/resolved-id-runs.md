# An id ran after `REG.RESOLVE` had said `NOTAPPLIED`

Row 7 of the list of known bugs, found by a tester, which was a model. On a key whose fence had passed the id, `REG.RESOLVE` stored nothing, and the id then ran as `lane:micros`.

The cause, the fix, the tests and the cost are in [finished-id-runs-twice](finished-id-runs-twice.md).
