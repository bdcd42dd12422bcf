# A member whose disk hangs defeats `resume`

**Found by** a tester, which was a model.

**How it showed.** One of five disks was frozen, and three of the other four nodes returned from a reboot. `resume` said that all slots resume, and none served until the disk worked.

**Cause.** That node answered from memory, so the permit named it, and then waited for a promise that it could not store.

**Fix.** For `resume`, a node whose commit has taken 4 s counts as silent, as one whose answer takes that long does. It is listed as missing. Restarts without an operator, and `recover`, still wait for it.

**A wrong guess,** the tester's and mine, was that the order of `--addr` mattered.

**Tests.** `TestAResumeAwaitsASlowDiskButNotAHungOne` is of the new function, so it was not seen to fail. The script, with a frozen ext4, failed before and passes.

**Left.** Status names the disk, but does not advise `resume` in this case.
