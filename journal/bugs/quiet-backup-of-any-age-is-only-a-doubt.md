# A backup of an idle node passed for sound, if the power failed right after the next write

**Found by** a tester, which was a model. It was a regression of [the rule that nothing sets the pulse back](failed-write-excuses-any-restore.md), and never released.

**How it showed.** One node of three was down. The other two were backed up while idle. 20 s later they acknowledged a write and lost power, and `dd` put the backups over their files. All three then served the old value with no command.
Release 4 and ed6bd44 refused.

**Cause.** An idle node's pulse rests within its lease, and every copy of that time has that lease. The pulse moved on only at the next upkeep, up to 250 ms after the commit, and reached the disk up to a second later.

**Fix.** No commit is made while the pulse is older than a lease. The node stores its new lease, touches the pulse and syncs that, and only then commits.

**Test.** `TestACopyOfAnIdleFileIsASignFromTheNextCommitOn` failed before. My first version of it passed without the fix, since its node had not idled long enough for the pulse to come to rest.

In a half-upgraded cluster, one such disk and a plain `resume` lost the write. The tester then cut real ext4 volumes 19 times at the waking write, and saw no false sign.

**The fix had a gap,** which the same tester found by reading and showed three of three times (`restart-leaves-the-pulse-unsynced`). A start touches the pulse without a sync, and I had counted any touch as waking it.
So a write just after a restart skipped the sync. Only a touch that has been synced ends the rest. The test has a pulse that loses other touches, and failed for that case; the script passes three of three times.

**Cost.** Two more syncs for the first commit of a run, and after about 2 s without one.
