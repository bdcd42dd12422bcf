# A sector of zeros made an acknowledged commit pass for a torn one

**Found by** a tester, which was a model (rows 10 and 57 of the known bugs).

**How it showed.** One sector of the last commit reads as zeros on two disks. Four of five lost the write. With strict alone, plain `resume` still did.

**Cause.** A blank sector counted as sound, since a torn commit in fresh space has some. With the header's sector blank, there was no trace of the commit at all.

**Fix.** A blank sector in the last commit, or where the next would begin, is a [doubt](overwritten-data-file-hides.md). So is an extent that has something but no head. That would have been the state of nearly every file,
so padding gets checksums too, and a commit into fresh space writes one such block behind itself. A torn commit in used space then has no blank sector, and leaves no doubt.

This needs no new format: release 4 takes such sectors for sound. A bit in the run record, which that release blanks, says that the last run wrote them. Filling and syncing each fresh extent before use would have made a blank sector
a certain sign, at the price of writing a growing file twice.

In format 3, which has no checksums in sectors, any incomplete commit is a doubt. A damaged *header* there took [another fix](damaged-header-hides-in-format-3.md).

**Cost.** A block more for each large commit while the file grows, and the rest of one extent at each start. A power cut while the file grows can leave a needless doubt.

**Tests.** `TestNoBlankSectorHidesTheLossOfACommit` blanks sectors all over 40 files. `TestAPowerCutInAFileThatHasStoppedGrowingLeavesNoDoubt`, `TestABrokenLastCommitOfFormat3LeavesADoubt`, and the story `TestABlankSectorInTheLastCommitOfTwoDisksLosesNothing` under all three settings.
