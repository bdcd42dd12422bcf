# On a full XFS a clean stop left no proof of itself

**Found by** a tester, which was a model. It came with [that proof](restored-in-place-everywhere.md), and release 4 behaves the same. No answer was wrong. **Mended**, first for a disk that fills while the node runs, and then for [a start on it](#a-start-on-a-full-disk).

**How it showed.** Three nodes on XFS, which another file fills, stop cleanly. After `chown -R` and a reboot all three disks had a sign, and the cluster waited for the operator.

**Cause.** The proof was a new file, and a full XFS makes none, even one that would take no block.

**Fix.** The file is made at the start, and the stop only names it. It is called `proof` now, since it is there all the time.

**What failed.** I first lent room from the reserve for it, which covered the start on a full disk too. That [made a worse bug](clean-stops-eat-the-reserve.md).

**Test.** `TestACleanStopOnAFullXFSLeavesItsProof` failed before. The tester's script passes.

**Cost.** One more sync of the directory at a start after a crash.

## A start on a full disk

A node that starts on a full XFS could make neither that file nor its pulse, which a clean stop removes. So a `chown -R`, or a write that stalls, and then a reboot, cost its vote. A second tester found the case of the pulse.
Both erred toward safety.

**Fix.** A full XFS makes no file, but it renames one. So each start that has room stocks 32 empty files, and one that has none renames two of them. A spare has never been named in a run record, so it proves as much as a new file.

| Not taken | Why |
|---|---|
| Lend room from the reserve | See above. |
| Turn the old proof into a spare, which would never run out | A restored copy would name that inode, and pass for the latest. `TestARestoreInPlaceOnAFullXFSShows` guards against it. |

**Test.** `TestACleanStopOnAFullXFSLeavesItsProof` has its start on a full disk again, and checks the pulse. It failed on both without the spares.

**Cost.** 33 inodes. The 17th start on a disk that has stayed full is as before, and so is a first start of this release on one.
