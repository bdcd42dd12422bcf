# A replaced disk could not join a slot beside a member without room

What was left of [a disk that could not stand in](full-member-cannot-stand-in.md), which two testers (models) had found.

**Fixed by [vouching](../vouching.md)**, which lets the full member vote for headers without the data. The test is `TestAReplacementJoinsBesideAMemberWithoutRoom`. The first fix, below, was [taken out again](#why-it-was-undone).

**How it showed.** One disk of three had 40 MB, and 45 MB of values were written. Another node then came back with an empty disk. All three were up and one had every key, but some slots stayed down.

**Cause.** An empty disk is a new node, and only a move takes that in. A move needs a chosen header, and so a majority of the old members that stores the whole slot. The small one could promise, but could not store it.

| Option | Verdict |
|---|---|
| Stop growth when any disk is at its brim | A log file on one machine would stop the service. |
| Let the full member vote for headers without the data | Answers are cumulative, so it needs a second kind, in every step of a move. |
| A salvage without an operator | It erases grants, so a crash in the middle would need one. |
| **Treat the new disk as the old member, emptied** | A takeover already names such a member beside a full one, and the argument for that does not use its id. Built. |

**Fix** (`paxos/standin.go`). The map says which disk has taken a dead one's name. Once a member has had no room for its catch-up, the next takeover asks that disk too, and names it in the dead one's place.
The electors must be a trusted majority without either, and the stand-in must have no grant. All electors store the header before it gets one. It waits for `upgrade finish`.

**Tests.** `TestAReplacementStandsInBesideAMemberWithoutRoom`; the search's world "a stand-in", with a planted mistake; and the simulator, whose new disks are successors.
A larger world, in which the stand-in may first have been a learner, ran once with 396,000 states and no fault. It did not catch a stand-in that has a grant: by reading, that loss takes three takeovers and a permit.

**What failed.** At first only a failed takeover led to a stand-in. But such slots still served reads, until their move proposed a header and got stuck. So each was down for two seconds, and held up the other moves.
An owner that sees this takes the slot over again at once. The refill then took 10 s, where it had not ended in 30.

**Cost.** Such a slot is down while it is copied, and for a second more if a write gets there first.

**What is left.** A disk is finite. With another member dead and not replaced, a write has no second copy, so those slots wait for it.

## Why it was undone

Its tester, a model, showed two things within ten minutes.

- **A new outage.** The replaced node ran on an empty directory for a while, as when its volume is not mounted, and then came back on its own disk. Up to 1,495 slots stayed down, though two sound nodes had every key.
  By reading, the original still had its grant, so it could not stand in for its stand-in. Before the fix, all was served 10 s after its return.
- **The old one after a reboot.** A member without room never gets a new grant, so once it has rebooted there is no trusted majority, and no stand-in. About 1,640 slots stayed down.

So it traded one outage for another, and added a rule to consensus whose safety was only argued. The code is in cdcb733. What is kept of that commit is the map's advice on successors, which [the refill](full-memory-leaves-replacement-short.md) uses.
Vouching has no stand-in, so the first of those cannot happen. The second still can: a member that has rebooted is trusted only once it has the whole slot.
