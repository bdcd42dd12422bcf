# A copy from just before a crash, written over the file, showed nothing

**Found by** a tester, which was a model (row 10 of the known bugs).

**How it showed.** As [two reverted volumes](two-reverted-volumes-lose-a-write.md), with plain `cp`.

**Cause.** A late change beside a pulse that was not late was taken for the node's own stalled write, and dismissed. It may be either.

**Fix.** There were two verdicts, "old", which erases the node's grants, and "sound". So each ambiguous finding lost either data or a cluster. The third is a *doubt*. It is stored in the run record, erases nothing, and matters only
to a takeover that assumes fewer bad disks than the promise allows: plain `resume` does not count such a disk, and after the grace it adds one to the old disks that are allowed for.

**What I decided against.**

- *Making every late change a doubt, and deleting the pulse.* That is 250 lines fewer. But `dd` over most of a slot's files would then be served, where it is refused today.
- *Keeping doubted disks out of the permit that members give themselves.* That permit needs every node's answer, so waiting can bring nothing more, and it is safe for any minority of bad disks. One stalled write would also have needed an operator. That was [half wrong](cp-a-restore-serves-by-itself.md).

**Cost.** A [mark](doubt-wedges-an-unfinished-upgrade.md) in the answer to a prepare.

**Tests.** `TestTwoFilesThatAreOverwrittenJustAfterACrashLoseNothing`, the search's world "a doubt", `TestResumeCountsADiskInDoubtOnlyIfToldTo`, and four planted mistakes.
