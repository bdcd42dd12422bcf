# A refill stops a slot with one node down

**Found by** a tester, which was a model. It came with [the fix](returning-node-never-fits-a-collection.md) for a member that cannot hold a large collection twice.

**How it showed.** Of three nodes, one returned to a rewritten hash of 55 MB. Another was killed during the refill, and every key of that slot got `CLUSTERDOWN` until it was back. If that one's disk was lost, the slot needed `recover`. No write was lost, and the refilling node was not ready meanwhile.

**Cause.** The member dropped the whole slot with its grant, though one register did not fit.

**Fix.** The member sheds that one register, and keeps its vote (`paxos/shed.go`). Each repair says how far the owner's proposals are chosen. Once a later state than the member's is among them, no takeover can adopt the member's, so it becomes a tombstone under the same ballot. The header's rewriting, the drop and the estimate of the room are deleted.

**Tests.** `TestAMemberKeepsItsVoteWhileItMakesRoom` and `TestAMemberKeepsItsStateUntilALaterOneIsChosen`. The exhaustive search has four worlds with shedding and one with a disk at its brim, and catches a planted mistake in each rule. Two more mistakes kept the search from ending, probably by a catch-up that loops; `TestALatePageShedsNothing` catches one of them. The script passed three runs of three.

**A false alarm.** The search first reported "a register lacks parts of its state". It took two disks for the same if they started alike, and a start drops the draft.

**Cost.** The whole collection is copied, and not just what has changed. Until then a `recover` from that copy alone lacks it; the copy counts as torn.

**Mended later.** [A majority that needs the member before it has shed](crowded-majority-never-serves-again.md).
