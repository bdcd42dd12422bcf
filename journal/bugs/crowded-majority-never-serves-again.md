# A majority that needs a crowded member never serves

**This is open.** **Found by** a tester, which was a model.

**How it showed.** Three nodes were 69% full with one hash, which was rewritten while n3 was away. After a power cut n1 returned on an empty disk. n3 stayed at 114%, the slot got no owner, and growth in other slots got `OOM`.

**Cause.** The slot needs n3, and n3 cannot hold both states. It may [shed the old one](refill-stops-a-slot-with-one-node-down.md) only once an owner knows a later one to be chosen, and a new owner knows that only after its sweep.

**Rejected, by reading.** To shed on the owner's word alone. Its state may be unchosen, and the member's the last copy of a saved write.

**Not tried.** A stored mark "this register had a state at this ballot", which bars any quorum that has none as late. That changes every takeover and recovery.

**Test.** `test/known/bugs/crowded-majority-never-serves-again.sh`.
