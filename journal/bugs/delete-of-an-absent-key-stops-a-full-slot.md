# On full disks, a delete could stop its slot

**Found by** a reviewer and a tester, which were models.

**How it showed.** With a majority at its brim, `DEL present absent` got `UNKNOWN`, and the slot then had no owner.

**Cause.** A key that was only read is proposed with the others unless it is firm. For an absent key that is a new record, which members refused for good.

The simulator showed two more ways, both with bound keys. As tidying ended them, each end kept the lease in doubt, so all needed undos, for which there was no room. And a read of one gave its removed lease a record again.

**Fix.** At the brim, a write of several keys waits until they are firm, and tidying waits until the lease is. Members accept a record with neither value nor receipts.

**Tests.** `TestAnOwnerProposesNothingThatMembersAtTheirBrimRefuse`, which draws 8,000 transactions, and `TestMembersAtTheirBrimTakeTheEndsOfBoundKeys`, with three planted mistakes.
The simulator's other runs do not assert this, and the exhaustive search has no full disks.

The script no longer reaches the brim, since it filled the disks by bindings. A copy that fills them with release 6 and then restarts the nodes made all 3,200 deletes. Restarted on release 6, it lost a slot.

**Wrong guess.** That tidying paid for more of itself with its own undos. To stop that changed nothing.

**Cost.** At the brim such a write may wait a round trip longer.
