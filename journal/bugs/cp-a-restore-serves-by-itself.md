# A restore by `cp -a` was served with no command

**Found by** a tester, which was a model, in the fix of [chmod](chmod-takes-sound-disks-out.md).

**How it showed.** Of three members one was restored, one had lost its file, and one had missed a write. They served the old value by themselves, where release 4 refused.

**Cause.** `cp -a` sets the time of the last write back, which leaves only a doubt, and the permit that members give themselves counted every doubt.

**Fix.** It does not count a file that something else has surely changed. A doubt that the node may have caused itself still counts, as such a file did in release 4.

**Left.** If *all* members of a slot are restored by `cp -a` over their files, and have rebooted, they serve the backup, with a warning in each log. Contents, inodes and times are then just those of a crash at the moment of the backup and a `chown -R`,
which must serve. No disk has the later writes either way.

**Test.** "one of two was touched" in `TestResumeTakesARiskOnlyIfToldTo`.
