# An original that rebooted just after it had replaced its copy lost its vote

**Found by** the simulator (seed 110447273), and met then by a change of its model (rows 63 and 69). A developer, which was a model, took that change out again.

**How it showed.** Without the excuse, 3 of 20,000 fresh seeds ended with a slot that nobody served (901018838, 901021421 and 901029926 at ed6bd44). So it was far less rare than the one seed in 536,000 had suggested.
In the one that I read, a copy of a disk had run, the original came back and was trusted again, and the cluster looked whole. The original rebooted 50 ms later. A peer still had the copy's higher position, so the disk was taken for an old one. Beside a disk that is really lost, that stops the slot.

**Cause.** A running node goes above such a note only in its upkeep, four times a second. A catch-up and a grant take a few milliseconds.

**Fix.** It goes above the note before any further commit, and so before it stores a grant. The owner answers a node's first frame with its note, ahead of the catch-up.

I first meant to have consensus tell the store that it had been displaced, and to show a sign until the node was trusted in every slot. That would have crossed four packages, for a window that this closes with one condition.

**Tests.** `TestNoCommitIsMadeBelowANoteOfACopy` fails without it. The simulator's `belowANote` is deleted. Without the excuse, 1 of 4,000 raids failed before the fix, and none of 17,000 after.

**Cost.** One more sync, once, on a node that has replaced its copy.

## A note that comes late

That left seed 909269157, at ed15fc2. A trusted disk heard of a higher note after its last commit, and rebooted 34 ms later, beside a third disk with a sign of its own. So the slot stopped. No fix had been tried, since a node cannot store a note that reaches it just before a power cut.

**My first guess** was that the disk had taken its place back from a copy, and had not leapt, since it had kept its incarnation. A story showed that fault: the original is trusted again, the peers' notes are lost on their way, and it reboots.
An incarnation gets a second grant for a slot only if a copy has had its place. So consensus now says so before it stores one, and the file leaps before its next commit, note or no note.

**The seed still failed,** step for step. In its trace the disk that had been *replaced* was still running, beside one member. It heard of its clone's position, and leapt above it, as the first fix had told every running node to. That member's note was then above the clone, which had the place.

**Fix.** A note makes a file leap only while the node is trusted in a slot whose owner it hears (`engine/outrun.go`). A replaced disk stays below, and shows a sign at its next reboot, which is true. The seed then passed, with both changes applied to ed15fc2.

| Option | Why not |
|---|---|
| Leap only at a second grant | A note from a copy with a fast clock would stay above the disk for good, and cost its vote at some later reboot. |
| Leap for a note before a commit, but not while idle | A node with a lease commits each second, in its place or not. |

**Tests.** `TestAnOriginalThatHasReplacedItsCloneShowsNoSignAfterAReboot`, `TestAReplacedOriginalDoesNotCostItsCloneTheVote` and `TestADiskThatHasItsPlaceGoesAboveANoteOfIt`, each with a planted mistake.
The store's tests now call `Outrun`, as the engine does. If a copy's clock was ahead, a reboot within a quarter of a second of its note still costs the vote until the node has caught up.
