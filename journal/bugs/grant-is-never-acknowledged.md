# An owner never learns that a member has its trust back

**Found by** the simulator, in seed 61014909 at 598d9867: one of 30,000 fresh ones. It was not shown on real nodes.

**How it showed.** After a power loss a member held its grant, but its owner counted it as untrusted for good. The slot served with one vote less, and the cluster never became healthy.

**Cause.** The sweep with the grant came late, in a step at whose end the member had no owner, since that had been silent. It then dropped the answer that it owed.
The owner had heard the member all along, so it began no catch-up, and it sends a grant only once.

**Fix.** An answer that is owed goes to the peer that asked, if the slot has no owner by then. That covers the no to an accept too. It states only what is on disk, under the present promise.
The exhaustive search has no silence, and checks no progress, so it is unchanged.

**A first idea** was a timer in the owner's watchdog. That would have been one more rule, and only for grants.

**Test.** `TestAGrantIsAcknowledgedToAnOwnerThatSeemsLost`, with the old code as a planted mistake. The seed passed with only this change. **Cost:** none.
