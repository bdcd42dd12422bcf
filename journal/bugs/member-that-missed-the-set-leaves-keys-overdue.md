# A member that ran on, but missed the `SET`, leaves written keys overdue

**Found by** a tester, which was a model. 80ced39 serves those keys late.

**How it shows.** One of three is frozen while counters get an expiry. The other two lose power for 20 s, go on by `resume`, and the counters are written. The third returns before their deadline. Past it, all 20 get `TRYAGAIN`, until their countdown ends.

**Cause,** by reading. The writes marked the heads with a state that the third never held, so it cannot date them. But it has dated some earlier state of the slot, so the members do not count as [down together](settled-expiry-is-disputed-again.md), and no outage is stored. Nothing settles the marks.

**Why format 5 cannot mend it.** An outage is one ballot, and covers every state up to it. Here it would also cover the earlier states, which that member can date, and fast clocks would then end those keys early.

**Fix.** In format 6 what is lost is [a range of one tenure's readings](../expiry.md#what-is-lost), above those that any member can date. It needs `upgrade finish`.

**Test.** `TestAMemberThatMissedTheSetLeavesNoKeyOverdue`, which also has fast clocks leave the earlier key alone. The tester's script had all 20 gone.
