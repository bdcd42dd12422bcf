# On XFS, a restart on a full disk lost the reserve

Found by a tester (a model); row 46 of the list of known bugs. The script is `xfs-restart-loses-the-reserve`.

**How it showed.** Another file took all free blocks, and three nodes were restarted. None made a commit again, though half of each file was room that it had taken for just this.

**Cause.** Start-up knows extents by their headers, and the reserve has none. The store asked for it again, and on a full disk XFS refuses `fallocate` even for a range that has its room. On other file systems too, the node did not count that room as its own until it had asked.

**Fix.** Start-up asks the file system which extents have their room (`FIEMAP`), and counts them as spare (`store/space.go`, `reclaim`). A file system that cannot tell, such as tmpfs, is asked for the room again, as before.

Not built: writing zeros after a refusal, which needs no new call, but would write up to twice the live data at such a start.

**Tests.** `TestTheReserveOutlastsARestartOnAFullDisk`, on a fake disk that refuses as XFS does, and `TestOnlyARangeThatHasAllItsRoomIsSecured` on a real file. The script passes its 12 rounds.

**Cost.** A system call at start-up for each extent without a header.
