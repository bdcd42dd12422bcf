# On a full XFS a clean stop left no proof of itself

**Found by** a tester, which was a model. It came with [that proof](restored-in-place-everywhere.md), and release 4 behaves the same. No answer was wrong.

**How it showed.** Three nodes on XFS, which another file fills, stop cleanly. After `chown -R` and a reboot all three disks had a sign, and the cluster waited for the operator.

**Cause.** The proof is a new file, and a full XFS makes none, even one that would take no block.

**Fix.** The store lends one extent of its reserve while the file is made, as it already did for the identity file.

**My first plan** was to make the file at the start. That fails for a node that also starts on the full disk.

**Test.** `TestACleanStopOnAFullXFSLeavesItsProof` failed before. The tester's script passes.

**Cost.** Another process that is filling the disk in that moment can take the extent, 1 MiB of a margin of 4 or more. In eight stops on a full XFS the node got it back each time.
