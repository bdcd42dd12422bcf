# A member that ran on, but missed the `SET`, leaves written keys overdue (open)

**Found by** a tester, which was a model. 80ced39 serves those keys late.

**How it shows.** One of three is frozen while counters get an expiry. The other two lose power for 20 s, go on by `resume`, and the counters are written. The third returns before their deadline. Past it, all 20 get `TRYAGAIN`, until their countdown ends.

**Cause,** by reading. The writes marked the heads with a state that the third never held, so it cannot date them. But it has dated some earlier state of the slot, so the members do not count as [down together](settled-expiry-is-disputed-again.md), and no outage is stored. Nothing settles the marks.

**Why it is open.** No fix was built. An outage is one ballot, and covers every state up to it. Here it would also cover the earlier states, which that member can date, and fast clocks would then end those keys early.
It would have to be a range, above what the member held. That changes the header and the answers, and needs a new argument for its safety.

**Test.** `test/known/bugs/member-that-missed-the-set-leaves-keys-overdue.sh`.
