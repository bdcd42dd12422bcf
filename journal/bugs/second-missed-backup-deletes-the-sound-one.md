# A second gap in the schedule deleted the only backup from before a loss

**Found by** a tester, which was a model.

**How it showed.** Keys were lost during a gap in the schedule, and the backup before it stayed. One more gap of over 5 s then deleted it.

**Cause.** Only the backup before the latest gap was spared.

**Fix.** The one before each gap stays for `--keep-days`. Pruning leaves gaps of its own, which is probably why only the latest had counted. They do no harm: a backup is first judged while its true successor is still among the newest, and one that stays then would stay as long anyway.

**A second mistake that this would have made.** If exports take longer than `--every`, each begins late, and all of seven days would stay. So a backup is due at the later of its interval and the end of the one before. That end is the file's time, which is set once it has been checked. A time after the successor's start comes from a copy, and is ignored.

**Cost.** One more file for each gap. A schedule that fails before every backup keeps all of them for `--keep-days`.

**Tests.** `TestTheLastBackupBeforeEachOutageStays` failed before. `TestBackupsThatOutlastTheirIntervalLeaveNoGaps` guards the second point. The tester's script passes.
