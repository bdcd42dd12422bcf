# A failed write left the sign of an old copy

**Found by** a tester, which was a model (rows 44, 57 and 63 of the known bugs).

**How it showed.** Three idle nodes on a full Btrfs stopped at their next write. With room again, all said that their files had been changed, and no slot served.

**Cause.** An idle node's pulse is past its lease. The write that renews the lease dates the file even if it fails, and then both are late, as after `dd`.

**Fix.** The pulse stays within the stored lease, so what is left is a [doubt](overwritten-data-file-hides.md). The first fix set the pulse back before that write, which [excused any restore](failed-write-excuses-any-restore.md).

The pulse also counts in a file of format 3, if the run record shows that the last run kept one. So a stalled write leaves no sign during an upgrade either, and the simulator plays that.

Row 63 names [a sign after two stalls](false-sign-after-two-stalls.md).

**Test.** `TestALateChangeThatMayBeHarmlessLeavesADoubtUntilItIsHeeded`, in formats 3 and 5.
