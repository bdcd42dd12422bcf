# An upgrade finish beside a hung disk blocked removal and repair again

Found by a tester (a model) where two fixes met, [the hung disk](hung-disk-blocks-remove-and-repair.md) and [the failed finish](failed-finish-wedges-the-way-back.md), with `finish-beside-a-hung-disk-blocks-remove`.

**How it showed.** `upgrade finish` failed on a frozen disk, rightly. `node remove` of that node then never ended, and a node that died was not rebuilt.

**Cause.** The finish's first step wrote the identity file under the lock that news needs, so that node followed no later map.

**Fix.** That step is news too. It only closes the way back, and its caller still waits until it is stored.

**Test.** `TestAStewardWhoseDiskHangsStillFollowsAndChangesTheMap` now begins a finish, and failed before. The script then passed.

**Cost.** Status may say that a node cannot go back before it has stored that.

**The second step.** A disk that began to hang between the two steps held the lock in the same way, since a map of a new version was written before it was used: the data file's format must not get ahead of the identity's.
But the first step has stored that format already. So a new version is news too, if the record on the disk has its format. `TestADiskThatHangsBetweenTheStepsOfAFinishHoldsUpNoMap` failed before.
It was found by reading, and was not run on a frozen file system, where the steps are milliseconds apart.
