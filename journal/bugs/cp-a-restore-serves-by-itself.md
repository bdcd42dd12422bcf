# A restore by `cp -a` was served with no command

**Found by** a tester, which was a model, in the fix of [chmod](chmod-takes-sound-disks-out.md).

**How it showed.** Of three members one was restored, one had lost its file, and one had missed a write. They served the old value by themselves, where release 4 refused.

**Cause.** `cp -a` sets the time of the last write back, which leaves only a doubt, and the permit that members give themselves counted every doubt.

**Fix.** It does not count a file that something else has surely changed. A doubt that the node may have caused itself still counts, as such a file did in release 4.

That left [all members restored at once](restored-in-place-everywhere.md), whose fix has replaced this one, and has the tests.
