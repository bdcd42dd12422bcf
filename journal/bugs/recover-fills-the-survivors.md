# `recover` filled the nodes that were left

**Found by** a model that wrote none of the code. Five nodes with three replicas were 80% full, and two were lost. After `recover` one survivor went to 100%, so its slots refused new keys, and 4,066 moves could not end.

**Cause.** Slots that start empty are founded on their planned members, so their [holds](../room.md) must end. But `recover` released every slot that had no owner, and so also the 6,553 that went on from a minority, with all their data.

**Fix.** It releases only the empty ones. Two things then had to follow, since a recovered slot's header leaves out the lost disks, while the map still holds the slot at them:

- No owner misses those disks, so the slot would not count as lacking a copy. The steward now goes by the declared losses too.
- With only that much done, the survivors stopped at 90%, but status called 4,063 slots moving, and said that this would pass by itself. They now count as degraded.

**Test.** `TestARecoveryRebuildsNoMoreThanFits` and `TestALostDiskThatNoOwnerMissesStillCountsAsALackingCopy`.
