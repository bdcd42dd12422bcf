# Moves outlived the room that was found for them

**Found by** [a check of room](../check-room.md), by a model.

**How it showed.** A small node joined, and its share fitted. Clients wrote more before it had arrived. The moves went on, filled the node to 103%, and 13 of 20 new keys got `OOM`.

**Cause.** A release was never taken back, and the map forgets the layout from which slots move.

**Fix.** Each node remembers the last map with another layout. The steward goes on looking while slots move. If they would take a receiver past its limit, it holds those again that have yet to change members (`room.Outgrown`). The usual rules then release what fits.
In the same run the node stayed at 27%, no key was refused, and the moves ended after some deletes. The map's format is unchanged.

**A trap.** What has arrived of a slot counts twice in a receiver's promised use. By that alone, one large slot would be held again each time that it had nearly arrived.

**Tests.** `TestARemovalThatClientsOutgrowIsHeldAgain`, `TestSlotsThatHaveNearlyArrivedAreNotHeldAgain`.

**Cost.** One call to each node every 5 s while slots move, and more often at first. Candidates for steward go on asking the steward every 5 s.

**Left.** Moves that end between two looks are not held, nor are repairs, a rise of the replicas, or moves under a steward that has restarted since they began.
[The oldest of nine holds](restart-releases-a-held-removal.md) still ends: `test/known/bugs/ninth-hold-ends-the-first.sh`.
