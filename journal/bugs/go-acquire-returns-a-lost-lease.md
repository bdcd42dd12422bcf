# `Acquire` returned a lease that a rival held

**Found by** a tester, which was a model (row 31 of the known bugs).

**How it showed.** A waiter won a lease of 0.5 s, and its link stalled. `Acquire` returned it a second later, with no error.

**Cause.** The winner left the line after it had checked its lease, and waited up to a second for that. The suite's `line-is-slow` missed it, as its lease of 3 s outlasts that second.

**Fix.** It leaves the line in the background, so the check is the last thing that `Acquire` does.

**Test.** `TestAcquireReturnsWithoutWaitingToLeaveTheLine`.

**In the other clients.** The packages leave the line first and check afterwards, which is right.
