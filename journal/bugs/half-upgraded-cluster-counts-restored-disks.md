# In mid-upgrade, an old node counted disks that `cp -a` had restored

**Found by** a tester, which was a model, in the fix of [chmod](chmod-takes-sound-disks-out.md).

**How it showed.** Two upgraded nodes were restored by `cp -a`. Plain `resume` reached a node of release 4, and lost a write that neither release loses alone.

**Cause.** That release took such a file for old. The new one had only a doubt, of which the old node knew nothing.

**Fix.** It is [a sign in every format](restored-in-place-everywhere.md). So `chmod` costs a vote until the upgrade is finished, as it did before.

**Test.** "chmod in an upgrade" in `TestOnlyTheLastCleanStopExcusesAChange`.
