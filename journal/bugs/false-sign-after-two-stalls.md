# A sound disk loses its vote after two stalls, or by a wrong clock

Row 63 of the known bugs, found by reading. **Narrowed; the rest has no safe fix.** It costs a vote, and never a write.

**What I reproduced,** on the fake disk. A process is held up for 3 s just after a commit, and touches its pulse, now beyond the lease. Its next write dates the file and fails. Both are late, which is a sign.

**Fix.** A lapsed lease is renewed before the pulse is touched, whether or not the node is idle, and again if the touch itself was late. On a disk whose commits take over a second, that costs one more sync between them.

**What is left.** That renewal's sync, or the touch, stalls beyond the new lease, *and* the very next write dates the file without reaching the disk, *and* the marker is gone. The directory is then exactly what `cp -a` leaves of a backup from that moment. [Excusing it](failed-write-excuses-any-restore.md) lost a write.
I could not bring that about on a real file system: an injected error does not date the file, and a full Btrfs no longer fails the write. So it has no script.
The two histories are "the node stalled, and its next write failed" and "the node went on, and this backup was copied over its file". They leave the same bytes and the same times, and the second must give a sign. So it is a [stated limit](../../internal/server/store/README.md#old-copies).

**A wrong clock.** A step of a day, either way, at each change of a node's life, with a power cut at each of the next eight, left no sign. A step forward is a stall, so two of them in a row are the case above. A clock can also leave a peer's note too high, which is [another matter](../old-copies.md#peers-notes).

**Tests.** `TestAWriteThatFailsAfterAPauseIsNoSign`, `TestAStepOfTheClockIsNoSign`.
