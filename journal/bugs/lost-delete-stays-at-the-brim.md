# A member at its brim could not undo a lost delete

**Found by** the seeds 270000601 and 270009694, which a model traced.

**How it showed.** One member stayed behind until its disk got room, though it held no less than the others. That cost a copy.

**Cause.** It had stored a delete that a takeover left out. The value from before, or a second delete with a receipt, was growth for it alone.

**Fix.** Beyond its brim a member takes a whole state in place of one from an earlier epoch, if its own is a delete or is the later of the two. It does so while live data, with the headroom for a pass, stays within nine tenths of the disk. The brim is at eight tenths, and a pass fits up to fifteen sixteenths.

**The first try was worse than the bug.** It limited each such state to a 32nd of the disk, but not their sum. A member can store many deletes that are lost, and then fill the room with other slots' growth. Undoing them all could have left no room for a pass, and such a file never shrinks again. That try also missed a delete that leaves only a tombstone, an overwrite by a shorter value, and a value that the new owner has tidied since.

**Left.** A state that needs several pages is not taken, nor is any while memory is at its brim. A key that was deleted for good and made anew after a takeover can use the same room, which is harmless within the limit.

**Tests.** `TestAMemberAtItsBrimUndoesALostWrite` and the three after it, two planted mistakes, and the exhaustive search's "undoing at the brim".

A second model checked the relaxed brim, and found the first try's mistake left within one step: each state was held against the same figure, which the disk renews only between steps. With room for one state, three were taken. Each now uses the room up; see `TestTheLimitOnUndoingHoldsForAllStatesTogether`.

That rule has since given way to [one reserve for any state](../reserve.md) of a slot with no majority with room.
