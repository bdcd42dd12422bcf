# On a full XFS a clean stop left no proof of itself

**Found by** a tester, which was a model. It came with [that proof](restored-in-place-everywhere.md), and release 4 behaves the same. No answer was wrong. **Mended if the disk fills while the node runs. Open if it also starts on it.**

**How it showed.** Three nodes on XFS, which another file fills, stop cleanly. After `chown -R` and a reboot all three disks had a sign, and the cluster waited for the operator.

**Cause.** The proof was a new file, and a full XFS makes none, even one that would take no block.

**Fix.** The file is made at the start, and the stop only names it. It is called `proof` now, since it is there all the time.

**What failed.** I first lent room from the reserve for it, which covered the start on a full disk too. That [made a worse bug](clean-stops-eat-the-reserve.md).

**Test.** `TestACleanStopOnAFullXFSLeavesItsProof` failed before. The tester's script passes.

**Cost.** One more sync of the directory at a start after a crash.

## What is left

A node that starts on a full XFS can make neither that file nor its pulse, which a clean stop removes. So a `chown -R`, or a write that stalls, and then a reboot, cost its vote. A second tester found the case of the pulse.
Both err toward safety. `start-on-a-full-xfs-leaves-no-proof.sh` and `full-xfs-has-no-pulse.sh` in `test/known/bugs` show them.
