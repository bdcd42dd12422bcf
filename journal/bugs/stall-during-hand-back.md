# A disk that stalled while slots were handed to it gave errors elsewhere

Part of row 53. Found by a tester (a model), with `stall-during-hand-back`.

**How it showed.** A restarted node's disk was frozen while it was being given its slots back. Clients of the four sound nodes got 5 to 8 errors in each round, after 0.8 s.

**Cause.** A candidate sends its prepares before its own promise is on disk. The members follow it, and turn other candidates away while they hear it. It gave up only after a second.

**Fix.** If a trusted majority of the others has promised, and after 200 ms only its own disk has not, it names the best of them as its successor. That is the path by which a candidate already leaves a slot to the holder of a huge register, so no rule of safety changed.
It does so once until some node serves, because it may be the only one in touch with a majority. If all disks are slow, no majority is ahead of it, and nothing changes.

**Tests.** `TestADiskThatStallsAsItIsGivenASlotCausesNoError` and `TestASlowDiskStillWinsIfNoOtherMemberCan`, in the simulator; each fails without its half of the rule. In the script the longest wait is then 0.2 s, with no error.

**Cost.** One more prepare when a commit of the new owner takes over 200 ms.

**What lost.** To send the prepares after the sync adds one to every failover. To give up without naming a successor leaves the same node first in rank, and it would prepare again at once.
