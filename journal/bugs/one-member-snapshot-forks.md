# A snapshot from when a slot had one member served alone

**Found by** a tester, which was a model (row 11 of the known bugs).

**How it showed.** The lone survivor of a recovery is snapshotted. Later it reboots on that snapshot, beside two sound nodes. It served stale reads, and won an epoch that they had used, so it overwrote them.

**Cause.** The old disks to allow for were a minority of the header's voters, and the old disk supplies the header.

**Fix.** A set with two voters fewer than the cluster's replicas allows for as many as a full one. The permit that members give themselves is refused too: it asks every node of the map, which is on the same old volume.
The number of replicas is given at load, since such a slot would serve before the agent has run. A slot that `recover` founds anew on too few nodes gets its permit with the order.

**Cost.** Such a slot needs `regrid resume` after reboots, even with all its members back. "Still alone" and "reverted, with the peers out of reach" are the same disk.

**Tests.** `TestASnapshotFromWhenTheSlotHadOneMemberDoesNotServe`, `TestASlotOfOneMemberResumesOnTheOperatorsWord`, the search's world "a smaller past", and three planted mistakes.
