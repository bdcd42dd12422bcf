# After a step of the clocks, a restore stops a shift's quota

**Found by** a tester, which was a model. By reading, it came with [the shift](corrected-clock-loses-live-keys.md).

**How it shows.** A quota is booked with a fixed end, which is a `PXAT`. All clocks step forward by 2 s. After an export and an import, `PEXPIRETIME` is 2 s later, and each booking gets "the key counts a shift with another end". No count is lost, and none is wrong.

**Cause.** A dump adds the shift to the deadline, and the import stores the sum as the deadline. The quota's script compares that with its end.

**Fix.** A head of format 6 says whether the client gave the deadline, and a dump then leaves the shift out. An imported key counts as such, so a second export is right too. These were weighed:

| Way | Why not |
|---|---|
| Leave the shift out of a dump | A key that got its `EX` under slow clocks would be lost in a restore again, which is worse. |
| Carry the shift beside the deadline | It changes `REG.DUMP`, `REG.RESTORE` and the export's lines. |
| Let the quota take a later end for its own | That check keeps a call for one shift out of the next one's count. |

**Test.** `TestABackupHasTheDeadlineThatTheClientGave`. The tester's script passes. `TestABackupHasTheEndThatTheCountdownGives` demanded the shift for a `PXAT`, and now uses `PX`.

**Cost.** A key whose `EXAT` was worked out from slow clocks is gone in a backup once true time has passed it, though the cluster still counts it down. A key that was set before `upgrade finish` lacks the bit, and keeps the fault.
