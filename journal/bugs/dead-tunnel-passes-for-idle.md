# A dead tunnel passed for an idle one

**Found by** seed 710073812, the only failure of 100,000 at 561ce09a. Two deletes in a row, a second apart, got `UNKNOWN` at a node that was no member of their slot. Nothing was wrong or lost.

**Cause.** The node reached the owner through a tunnel that no longer led anywhere. Disks were full, so the first delete had been lent no id, and it failed as soon as a member named a newer epoch. The owner was suspected by then, and not yet lost.
With no request left it was no longer needed, and the silence of a peer that is not needed says nothing. So the tunnel stayed, and took the second delete too.

**Fix.** A peer that is suspected while it is needed stays needed until it is cleared or lost. That costs at most 200 ms of heartbeats after a suspicion.

**Test.** `TestADeadTunnelIsGivenUpThoughItsRequestsFailFirst` failed before, and the seed passes.
