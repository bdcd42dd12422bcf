# A deleted data file was not put back

**Found by** a tester, which was a model, in the fix for [deleted files](deleted-data-file-goes-unnoticed.md).

**How it showed.** After `rm DIR/data` on a disk of the advised size, or after `rm -r DIR`, the node exited with no whole copy. With two nodes of three, no slot served.

**Cause.** The copy needed the file's room a second time, and its directory.

**Fix.** The directory is made anew, and the identity follows it there. When the disk is full, the deleted file gives up the room of what has been read, and the write is tried again.
That loses nothing, since a deleted file ends with the process anyway.

**What failed.** With that alone, the test on ext4 failed in CI, and then 30 times of 30, though it had passed when it was written. Probably a piece can need a few blocks more than it frees; that was not traced.
So the deleted file now gives up its unused room before the copy begins, which costs a second reading. The test then passed 30 of 30.

**What is left.** A file system that cannot punch holes, or a snapshot that keeps the blocks, still needs the room twice. Another program may take the freed room first. The node then says that it has no copy.

**Tests.** `TestADeletedDirectoryIsPutBack`, and `TestADeletedFileIsPutBackOnAFullDisk` on tmpfs and ext4, fail without the fix. `TestANodeWhoseDirectoryIsDeletedPutsItBackAndStops` has a real node. The script passes.
