# Moves outlived the room that was found for them

**Found by** [a check of room](../check-room.md), by a model.

**How it showed.** A small node joined, and its share fitted. Clients wrote more before it had arrived. The moves went on, filled the node to 103%, and 13 of 20 new keys got `OOM`.

**Cause.** A release was never taken back, and the map forgets the layout from which slots move.

**Fix.** Each node remembers the last map with another layout. The steward goes on looking while slots move. If they would take a receiver past its limit, it holds those again that have yet to change members (`room.Outgrown`). The usual rules then release what fits.
In the same run the node stayed at 27%, no key was refused, and the moves ended after some deletes. The map's format is unchanged.

**A trap.** What has arrived of a slot counts twice in a receiver's promised use. By that alone, one large slot would be held again each time that it had nearly arrived.

**Tests.** `TestARemovalThatClientsOutgrowIsHeldAgain`, `TestSlotsThatHaveNearlyArrivedAreNotHeldAgain`.

**Cost.** One call to each node every 5 s while slots move, and more often at first. Candidates for steward go on asking the steward every 5 s.

## The moves that the steward does not see

It holds no move that ends between two looks, no repair, no rise of the replicas, and nothing after its own restart. [The oldest of nine holds](restart-releases-a-held-removal.md) ends too. Each of those could still fill a node.

**Fix.** The receiver has the last word. From 95% of its memory it says so in its frames, and owners begin no move toward it, unless one of the slot's voters is as full or it succeeds one.
The steward and status go by the same mark, so a move that owners would stop short is held again where that can be done.

| Also thought of | Why not |
|---|---|
| The steward's own 90% | Its sizes are estimates, so a repair that it lets go up to there would stall at its last slots. |
| Most voters must be as full | The steward goes by the median of those that answer, and would release moves that never end. |
| The mark alone, with no recall | That is 150 lines fewer. But a slot that stays on its way keeps `/readyz` from passing, and so stops the restarts that would bring more memory. |
| No partial release beside eight holds | It ends only that case, and would hold up repairs. |
| The same for disks | A file is refused its margin well before the steward's mark. One full disk also stops no client. |

**Left.** Copies that have begun still arrive, and each owner may have begun 64. The mark is told only after `upgrade finish`. It has no flag of its own, since all 24 are taken.

**Tests.** `TestMovesLeaveTheLastOfANodesMemoryToClients`, with a planted mistake, moves slots with no steward at all. No mark guards a disk, so the ninth hold was [mended by itself](ninth-hold-ends-the-first.md). Also `TestARemovalThatWouldNearlyFillTheOthersIsHeldAgain`.
