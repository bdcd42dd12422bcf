# Spare room was given back only while writes came

Found by a tester (a model); row 55 of the list of known bugs. The script is `spare-room-is-not-returned`.

**How it showed.** 600 values of 1 MB were deleted. A minute later the file still took 1,512 MiB of its 1,864.

**Cause.** Only a commit gave room back, and at most 32 extents of it, to keep its delay short.

**Fix.** The store's tending, four times a second, gives back as much (`store/space.go`, `giveBack`). It only makes holes, since commits record the file's length. It waits for a run's first commit: until then live data counts as nothing, and a restart would give up its reserve.

**Test.** `TestSpareRoomIsGivenBackWithoutCommits`, which failed before.

**Cost.** None seen. An idle node gives back 128 MiB a second.
