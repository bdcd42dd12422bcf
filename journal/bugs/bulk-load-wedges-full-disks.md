# A bulk load of middling values stopped slots on small disks

A new find, by a tester (a model) who read [the rule that no commit may lack room](../full-disk.md#no-commit-may-lack-room). The script is `bulk-load-wedges-full-disks`.

**How it showed.** Five disks of 64 MB got a pipelined load of 8,000-byte values, with no fault. Some slots then had no owner, and confirmed keys could be neither read nor deleted.

**Cause.** Owners proposed more than a majority had room for before they heard that it was full. Members at their brim refuse such states for good. The window that prevents this held only for *costly* writes,
which begin at 8 KiB, because bursts of smaller values "had not shown the fault".

**Fix.** The window holds for every write (`execute/backlog.go`, `awaitsRoom`). On a disk of ordinary size it is far above what can be in flight.

**Test.** `TestABurstLeavesRoomForThoseOfOtherOwners` now has small values too, and failed before.

**Cost.** On very small or nearly full disks, fewer writes are in flight.

## A large disk beside two small ones

With disks of 600, 40 and 40 MB (`UNEQUAL=1`), the slot was down for good. The owner went by its own room and proposed more than either member could hold. Every takeover must finish those writes, and could not. 80ced39 had that too.

**Fix.** Two flags that frames had to spare say how much the sender's disk can take at once: 512 MiB or more, 32 MiB, 2 MiB, or less. The window must also fit a majority. Earlier releases ignore the flags and count as roomy, so no upgrade step is needed.

Not built: a takeover that leaves out a tail which no majority can hold. It could not know that the tail was never chosen without the promises of all members.

**Test.** `TestAnOwnerProposesNoMoreThanAMajorityHasRoomFor`, which failed before.

**Cost.** The steps are coarse, so where a majority has little room, up to 16 times fewer writes are in flight than would fit. In the last step it is one at a time for each engine.

**What is left.** The word is as old as the member's last frame. In the rig, a burst that came within 10 ms of two disks' shrinking from no limit to 2 MB still overran them. The slot then waits until one of them has more room. It has since been [shown on real nodes](two-disks-filled-at-once.md).
