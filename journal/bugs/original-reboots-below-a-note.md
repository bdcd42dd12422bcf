# An original that rebooted just after it had replaced its copy lost its vote

**Found by** the simulator (seed 110447273), and met then by a change of its model (rows 63 and 69). The lead developer, a model, took that change out again.

**How it showed.** Without the excuse, 3 of 20,000 fresh seeds ended with a slot that nobody served (901018838, 901021421 and 901029926 at ed6bd44). So it was far less rare than the one seed in 536,000 had suggested.
In the one that I read, a copy of a disk had run, the original came back and was trusted again, and the cluster looked whole. The original rebooted 50 ms later. A peer still had the copy's higher position, so the disk was taken for an old one. Beside a disk that is really lost, that stops the slot.

**Cause.** A running node goes above such a note only in its upkeep, four times a second. A catch-up and a grant take a few milliseconds.

**Fix.** It goes above the note before any further commit, and so before it stores a grant. The owner answers a node's first frame with its note, ahead of the catch-up.

I first meant to have consensus tell the store that it had been displaced, and to show a sign until the node was trusted in every slot. That would have crossed four packages, for a window that this closes with one condition.

**Tests.** `TestNoCommitIsMadeBelowANoteOfACopy` fails without it. The simulator's `belowANote` is deleted. Without the excuse, 1 of 4,000 raids failed before the fix, and none of 17,000 after.

**What is left.** If the owner has no note of the copy and another member's is still on its way, the window is that one trip. It costs a vote until the node is caught up, and never a write.
The simulator's seed 909269157 shows it, at 9c7d837 too. The member with the note is cut off while the node is trusted again, and tells it after its last commit. The node reboots 34 ms later, beside a third disk with a sign of its own, so the slot stops.
It was not reproduced on real processes. No fix was tried: a node cannot store a note that reaches it just before a power cut.

**Cost.** One more sync, once, on a node that has replaced its copy.
