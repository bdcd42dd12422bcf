# A backup of an idle node passed for sound, if the power failed right after the next write

**Found by** a tester, which was a model. It was a regression of [the rule that nothing sets the pulse back](failed-write-excuses-any-restore.md), and never released.

**How it showed.** One node of three was down. The other two were backed up while idle. 20 s later they acknowledged a write and lost power, and `dd` put the backups over their files. All three then served the old value with no command.
Release 4 and ed6bd44 refused.

**Cause.** An idle node's pulse rests within its lease, and every copy of that time has that lease. The pulse moved on only at the next upkeep, up to 250 ms after the commit, and reached the disk up to a second later.

**Fix.** No commit is made while the pulse is older than a lease. The node stores its new lease, touches the pulse and syncs that, and only then commits.

**Test.** `TestACopyOfAnIdleFileIsASignFromTheNextCommitOn` failed before. My first version of it passed without the fix, since its node had not idled long enough for the pulse to come to rest.
The fake pulse never loses a touch, so no test shows that its sync is needed.

**Cost.** Two more syncs for the first commit after about 2 s without one.
