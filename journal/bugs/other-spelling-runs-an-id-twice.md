# An id ran twice in its other spelling

Row 6 of the list of known bugs, found by a tester, which was a model. With no fault, `ONCE pay@T INCR` ran, the lane wrote another key, and a second later `ONCE pay:T INCR` ran again. The receipt had gone, and the fence bound only `@`.

The cause, the fix, the tests and the cost are in [finished-id-runs-twice](finished-id-runs-twice.md).
