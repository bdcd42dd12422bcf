# After a write that stalled, a commit left the pulse at rest

**Found by** a tester, which was a model, by reading and in a trace. It was a third gap in [the rule that wakes the pulse](quiet-backup-of-any-age-is-only-a-doubt.md), and never released.

**How it showed.** The trace had two commits with no touch before them, but no client's write. I reproduced it on the fake disk only: a backup of an idle node, a write of the lease that stalls for a minute, one commit, and a power cut.
The backup, written over the file, was then only a doubt and not a sign, whatever its age. With every member back, such a disk counts.

**Cause.** The pulse is not touched while the data file is late, since both being late is a sign. `wakePulse` counted that skipped touch as made. Two more ways to the same end were beside it:
a sync that found no free descriptor reported success, and a pulse that had been removed could come back after a power cut.

**Fix.** The lease is written again for as long as its own write stalls, and then the pulse is touched. With no free descriptor the whole file system is synced, and so is the directory if the pulse is gone. The touch is dated before its sync, which may stall too.

**What I decided against.** To touch it though the file is late: a power cut just then would cost a sound disk its vote. To repeat while the file is late, and nothing else: that never ends where another machine's clock dates the file.

**What failed.** At first a pulse that could not be opened was removed. A second tester showed that a stall and a reboot then cost a sound disk its vote (`no-descriptor-and-a-stall-cost-the-vote`); its script passes now.
It could not hit the first gap's window on real processes either.

**What no rule can cover.** The commit's own write may stall. A copy from during that stall is just what the disk would hold had the write failed, and stays a doubt.

**Tests.** `TestACopyOfAnIdleFileIsASignFromTheNextCommitOn` failed before, and `TestAPulseThatCannotBeOpenedStays` with the first fix. No test shows that the sync without a descriptor reaches the disk.

**Cost.** One more write for each stall. A disk that holds up every write for over 2 s before the kernel dates it makes no commit after a rest.
