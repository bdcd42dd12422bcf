# A restart beside hung disks ended the notes of absence

**Found by** a tester, which was a model.

**How it showed.** Two disks had hung for 40 s. Two other processes were killed and restarted in turn, and the last then rebooted. Up to 10,521 slots stayed down.

**Cause.** A node calls a disk hung only once it has heard of the stall for a second. In its first second it so took both members to be back, and ended its slots' notes.

**Fix.** A member that says that it is stalled is not back. It still takes a second before a stall begins an absence. **Cost.** None.

**Test.** `TestARestartBesideHungDisksEndsNoNote` was refused before, and is a planted mistake too.
