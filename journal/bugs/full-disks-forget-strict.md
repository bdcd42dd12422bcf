# Full disks forgot what a command had promised

**Found by** a tester, which was a model (rows 12, 13 and 46 of the known bugs).

**How it showed.** On disks that a node's own data had filled, `resume --automatic strict` succeeded and was gone after a power cut. Nodes that were declared lost went on, and served a second history. `node remove --lost` failed, so `recover` could not be run.

**Cause.** Each change wrote a new identity file, for which there was no block. A map was then kept in memory and never written again, and a loss was dropped.

**Fix.** The file has 16 KiB or more to spare in each of two halves, and is written in place, the half that may be unsound first. Earlier releases read it as it is. If a write fails all the same, maps and losses take effect, and the write is repeated until it succeeds.
A command that promises either waits for that, or fails.

**What it broke.** A tester, which was a model, upgraded nodes whose disks were full already. Their files never got room, and `resume` failed for good, because I had made every permit wait for the disk. Lost nodes among them also forgot their loss at a restart. The store lends an extent of its reserve at the start,
and only a permit that gives members up waits.

**Cost.** The file takes 64 KiB or more, and a change three syncs in place of two.

**Tests.** `TestAFullDiskTakesAChange`, `TestWhatTheDiskRefusesCountsAndIsWrittenLater`, `TestALostNodeThatCannotWriteItsDiskStillGivesUp`, `TestAFullDiskLendsRoomFromItsReserve`. They stand in for a full disk; only the testers' scripts used a real one.
