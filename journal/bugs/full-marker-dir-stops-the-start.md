# A full marker directory stopped the start

**Found by** a tester, which was a model (row 55 of the known bugs).

**Cause.** Making an empty file works on a full tmpfs, and the first write to it was taken for a failed disk.

**Fix.** The marker takes its room when it is opened. An error there means, as any other, that the node goes without one.

**Test.** `TestAMarkerTakesItsRoomWhenItIsOpened`. Only the tester's script fills a real tmpfs.
