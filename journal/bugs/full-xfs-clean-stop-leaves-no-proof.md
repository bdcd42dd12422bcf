# On a full XFS a clean stop leaves no proof of itself

**Found by** a tester, which was a model. **Open; no fix has been built.** It came with [that proof](restored-in-place-everywhere.md), and release 4 behaves the same. No answer is wrong.

**How it shows.** Three nodes on XFS, which another file fills, stop cleanly. After `chown -R` and a reboot all three disks have a sign, and the cluster waits for the operator. Two of two runs.

**Cause.** The proof is a new file, and a full XFS makes none.

**Left to try.** Make the file at the start under another name. Its birth time must then still be one that no earlier run record names.

**Test.** `test/known/bugs/full-xfs-clean-stop-leaves-no-proof.sh`.
