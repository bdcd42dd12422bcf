# A burst of slow writes starved after a blip

**Found by** a tester of [the budget for recovery](../recovery-budget.md), which was a model. No release had it.

**How it showed.** Writes took 45 ms. A client made 200 at once, and its packets were lost for half a second. On a healthy, idle cluster the calls then ended at about one a second, and dozens failed after 30 s. Release 8 needed 1.4 s.

**Cause.** Hedges in the blip had spent the budget. Only a prompt reply refilled it, and promptness was judged against a probe's wait, which no such write ever meets. So each repeat cost 320 bytes, and earned 80.

**Fix.** A repeat that brings its call's first answer gets its bytes back, however long that took. With what each call earns at its end, the number under way then grows by a quarter in each round trip.
To judge promptness by the usual wait of calls would have let a full link, whose usual wait is long, pay for more repeats.

**Cost.** The tester's burst takes 2.0 s, against release 8's 1.4.

**Test.** `TestABurstOfSlowWritesDrainsAfterABlip` had 100 calls left after 5 s before. The tester's script passes.
