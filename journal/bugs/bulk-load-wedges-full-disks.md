# A bulk load of middling values stopped slots on small disks

A new find, by a tester (a model) who read [the rule that no commit may lack room](../full-disk.md#no-commit-may-lack-room). The script is `bulk-load-wedges-full-disks`.

**How it showed.** Five disks of 64 MB got a pipelined load of 8,000-byte values, with no fault. Some slots then had no owner, and confirmed keys could be neither read nor deleted.

**Cause.** Owners proposed more than a majority had room for before they heard that it was full. Members at their brim refuse such states for good. The window that prevents this held only for *costly* writes,
which begin at 8 KiB, because bursts of smaller values "had not shown the fault".

**Fix.** The window holds for every write (`execute/backlog.go`, `awaitsRoom`). On a disk of ordinary size it is far above what can be in flight.

**Test.** `TestABurstLeavesRoomForThoseOfOtherOwners` now has small values too, and failed before.

**Cost.** On very small or nearly full disks, fewer writes are in flight.

**Still open.** An owner goes by its own room. If its disk is large and a majority's are tiny, it can still overrun them (`UNEQUAL=1`: 600, 40 and 40 MB). To mend that, frames must carry each member's room.
