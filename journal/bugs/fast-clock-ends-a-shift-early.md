# One fast clock ended a quota's shift early

**Found by** a tester, which was a model.

**How it showed.** Of three nodes one was down, and one an hour fast. 47 of 100 bookings for a shift with half an hour left were told that it had ended, and their receipts kept that answer.

**Cause.** A script's `TIME` gave the owner's best guess, however far apart the clocks were. [`EXAT` had been mended](one-slow-clock-prolongs-exat.md), and this reader of the time was missed. So was `EXPIRETIME` of a lease.

**Fix.** Both get `TRYAGAIN` while no majority of clocks agrees, with no receipt. The refusal now outlasts the undoing of a script, which could otherwise put the wrong time in an error of its own.

**Test.** `TestNoReplyGoesByATimeOfDayOnWhichClocksDisagree`. In the tester's script all 100 bookings are refused.

**Cost.** With a wrong clock and no majority of right ones, scripts that call `TIME` are refused, the quota for a shift among them.
