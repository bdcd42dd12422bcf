# An export of a dead cluster failed after 90 s, and not 45

**Found by** `TestScheduledBackupsOutlastAnOutageAndANewCluster`, which failed whenever its kill met an export.

**Cause.** The 45 s were counted from a request's first failure, 30 s after the last answer, and were looked at only between tries of 30 s.

**Fix.** They count from the last answer, and end a repeat that is under way. The test is unchanged.

**Test.** `TestAnExportGivesUpOneStandstillAfterTheLastAnswer` saw 89 s before.
