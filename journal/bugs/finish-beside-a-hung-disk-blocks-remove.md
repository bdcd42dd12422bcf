# An upgrade finish beside a hung disk blocked removal and repair again

Found by a tester (a model) where two fixes met, [the hung disk](hung-disk-blocks-remove-and-repair.md) and [the failed finish](failed-finish-wedges-the-way-back.md), with `finish-beside-a-hung-disk-blocks-remove`.

**How it showed.** `upgrade finish` failed on a frozen disk, rightly. `node remove` of that node then never ended, and a node that died was not rebuilt.

**Cause.** The finish's first step wrote the identity file under the lock that news needs, so that node followed no later map.

**Fix.** That step is news too. It only closes the way back, and its caller still waits until it is stored.

**Test.** `TestAStewardWhoseDiskHangsStillFollowsAndChangesTheMap` now begins a finish, and failed before. The script then passed.

**Cost.** Status may say that a node cannot go back before it has stored that.

**Left.** By reading, a disk that begins to hang between the two steps of a finish holds the lock in the same way: the data file's format must not get ahead of the identity's. That was not run.
