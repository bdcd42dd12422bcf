# Members that were all restored by `cp -a` served the backup

**Found by** a tester, which was a model, in the fix of [chmod](chmod-takes-sound-disks-out.md). 80ced39 waited for `resume`.

**How it showed.** After a power cut, `cp -a backup/. dir` on every member. They served the old value with a warning in their logs.

**Cause.** `cp -a` sets the time of the last write back, so the file's contents, inode and times are those of a `chown`. The fix for `chown` made both a doubt, and a slot with all its members goes on despite doubts.

**Fix.** A late change beside a late pulse is a sign again, whatever the time of the last write says. That deletes the doubt `Touched`, its exception before format 5, and its exception in the permit that members give themselves.

`chown` is excused only by proof. A clean stop makes an empty file, `stopped`, and writes its inode and birth time into the run record. The next run deletes it, durably, before any commit. `chown` changes neither number, and no copy can bring them back.
Release 4 would not delete the file, so this waits for format 5.

**What I decided against.** Proof after a crash too: a file whose *name* follows the lease. It takes a rename each second, which a full disk can refuse. Extent maps tell only of copies that truncate the file first.

**Cost.** `chown -R` between a crash with a reboot and the next start costs the vote, as at 80ced39. If that hits most members, it takes `resume --accept-data-loss`. A clean stop takes one more sync.

**Tests.** `TestDirectoriesThatAreAllRestoredInPlaceWaitForTheOperator`, `TestOnlyTheLastCleanStopExcusesAChange`, and the story `TestFilesThatAreAllOverwrittenDoNotServe`.
Two planted mistakes about change times had to take the doubt out too, to be caught. They are three, of one edit each.
