# A refill stops a slot with one node down

**This is open.** **Found by** a tester, which was a model. It came with [the fix](returning-node-never-fits-a-collection.md) for a member that cannot hold a large collection twice.

**How it showed.** Of three nodes, one returned to a rewritten hash of 55 MB. Another was killed during the refill, and every key of that slot got `CLUSTERDOWN` until it was back. If that one's disk was lost, the slot needed `recover`. No write was lost, and the refilling node was not ready meanwhile.

**Cause.** The member drops the whole slot with its grant, though one register did not fit.

**Why the fix stays.** The old bug needed no second failure, and refused all growth for good. This one needs a second failure within one slot's refill. There was no time to try dropping just that register.

**Test.** `test/known/bugs/refill-stops-a-slot-with-one-node-down.sh`.
