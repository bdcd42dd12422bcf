# A newcomer with a hung disk held up the moves to every other node

**Found by** a developer, which was a model, while restoring a test that had been loosened (row 70, ad8fb91).

**How it showed.** The test had allowed 8 slots on their way to a disk that stores nothing, and then 64. Restored, it saw 36 in 0.9 s. That looked harmless, and I first meant to call the 8 a constant of an older design.
But 64 is all the moves that an owner may have under way. In the simulator, with two newcomers of which one had a hung disk, the sound one got 63 of its 150 slots and then no more.
So one hung disk still blocked repair, after [that had been mended](hung-disk-blocks-remove-and-repair.md) in the steward.

**Cause.** One limit for all moves, and a move that waits for its newcomer for as long as that lives.

**Fix** (`engine/rebalance/moves.go`). An owner may have 8 moves under way toward a node, and one more for each that has ended. It never has more toward one node than it has places left, so a node that hangs later keeps at most half.
A slot that is put off stays in the queue, since the next lap would come only after 250 ms.

My first thought was to start no move toward a peer that says it is stalled. That covers one reason for a move that never ends. A full disk or a narrow link is another, and the rule above needs no reason.

**Tests.** `TestMovesToASlowNewcomerDoNotPileUp` has its 8 again, over the later version's 3 s and 150 slots. `TestAHungNewcomerHoldsUpNoMoveToAnother` failed before the fix.
`TestANewcomerThatHangsLaterLeavesRoomForOthers` and `TestAFarNewcomerGetsMoreMovesAsItTakesThem` each fail with their part of the rule taken out, which the list of heuristics checks.

**Cost.** A single newcomer gets 32 moves at a time from each owner and not 64, and only after two rounds.
