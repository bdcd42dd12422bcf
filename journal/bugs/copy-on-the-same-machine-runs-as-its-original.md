# A copy on the same machine ran as its original

**Found by** reading, as what [the fix for superseded originals](superseded-original-counts-again.md) left. The manual admitted it.

**How it showed.** A directory is moved by `cp -a` on a machine that stays up, and stores a write. The machine reboots into the original, and `resume` counts that. I reproduced the loss only in the simulator, without notes. On real nodes a peer's note revealed the original.

**Cause.** The marker vouched for the copy, which so kept its original's incarnation. No header ever told them apart.

**Fix.** A file with another inode or birth time draws a new incarnation. The marker still spares it the sign, and it keeps its grants.

**Cost.** Such a move counts as a reboot of that node. So does a start on a data file that was put back after its deletion.

**Test.** The last case of `TestASupersededOriginalNeverCountsAgain`, and its mistake.
