# A full Btrfs stopped its node

**Found by** a tester, which was a model, as a contradiction between two pages (row 72, item 3). The guarantees said that deletes go on when a disk is full. The page on storage said that on Btrfs and ZFS a full disk is a failed write.

**How it showed.** Three nodes on Btrfs, with 2,000 keys. Another file took every free block. All three stopped with "no space left on device" before the first delete was answered. On ext4 the same run deletes 1,600 keys and restarts a node.

**Cause.** A node takes its room ahead of need, and writes into it over and over. Btrfs uses room from `fallocate` once. Each later write to a block needs a new one, and the run record is written every second.

**Fix.** The node sets the flag of `chattr +C` on its directory before it makes a file there (`dirsync.MakeForData`). Files inherit it, so it also covers the identity and the pulse, which count on their room in the same way.
Other file systems refuse the flag, and that is ignored.

**Test.** `TestAFullBtrfsTakesCommitsAndARestart` failed three of three times without it. The run with three nodes passes with it.

**Cost.** Btrfs keeps no checksums of such a file, so it neither reports damage nor mends it from a mirror, and two mirrors may differ in a block that a power cut tore. The file has checksums of its own, and
its run record names the last synced commit, so by reading either shows as a damaged disk, which is refilled. Mirrors were not tried. The flag works only on a file that is still empty, so a directory from an earlier release has to be replaced.

**Open: a snapshot, and ZFS.** The first write to a block that a snapshot shares needs a new block, whatever the flags, and ZFS always needs one. No room that a program takes beforehand serves that write.
`test/known/bugs/full-snapshotted-disk-stops-the-nodes.sh` shows it on Btrfs; this kernel has no ZFS. Nothing is lost: the nodes stop, and start again once there is room.

Two ways were considered and not built:

- A file of ballast, which the node deletes at the first such error. A snapshot holds the ballast's blocks too, so deleting it frees nothing.
- Staying up after the failed write. The node could not delete either, as that is a write. And after a failed sync nothing says what the disk holds, which is why a node stops.
