# A busy connection to the agent never recovered from an outage

**Found by** a tester, which was a model.

**How it showed.** One connection carried 1,000 commands a second through an outage of 7 s. Every later command got `TRYAGAIN`. With no fault, one refused read in 1,000 cut a connection's rate to a third.

**Cause.** Each batch with a refused read held all replies for 100 ms, while the agent sought the end of the pipeline. Overdue commands are refused in batches of 100 ms of arrivals, so the backlog never got younger than the timeout.

**Fix.** The end is sought beside the serving: see [ending-a-bar.md](../ending-a-bar.md). The tester also proposed to refuse all overdue commands in one batch, which proved needless.

**Cost.** On a shared connection a write can be refused for 100 ms after its caller has had the error. `TestARefusalReachesALibraryThatNeverPauses` demanded that it runs at once. Its successor, `TestABarEndsForALibraryThatNeverPauses`, demands that of another key, and that the bar ends.

**Tests.** `TestABusyConnectionRecoversFromALongOutage` and `TestABarHoldsUpNoReply`.
