# A waiter that closed its client stayed in the line

**Found by** a tester, which was a model (row 33 of the known bugs).

**How it showed.** 20 waiters timed out and ran their deferred `Close`, and left 20 tickets.

**Cause.** They left the line in the background, which `Close` cancelled.

**Fix.** `Close` ends the calls of `Acquire` first, and waits up to a second for them to clean up.

**Test.** `TestCloseLetsWaitersLeaveTheLine`. `deadWaitersArePassed` had used `Close` to play a crash. It now wants an empty line after that, and then plants 4,096 dead tickets in place of 20.

**In the other clients.** The packages clean up before they return, for up to a second, and then go on in the background. They cannot hook their library's close, so closing it under a waiter is like a crash.

**Cost.** `Close` may take a second if a waiter's cluster is out of reach.
