# The schedule took backups of a part for whole ones

**Found by** a tester, which was a model, by reading. There was no script.

**How it showed.** A `backup now --user TEAM` counted as the cluster's newest, for the schedule, its alert and its retention. And after `recover` had emptied slots, the overdue backup came at once, and with `--keep 1` deleted the one that had them.

**Cause.** A name told only the time and the cluster, and retention looked at nothing else.

**Fix.** A user's backups have its name in theirs, and count apart. The last backup before the latest late one stays like a day's last.

**Tests.** `TestOneUsersViewsDoNotHoldUpAnothersBackup` and `TestTheLastBackupBeforeAnOutageStaysLikeADays`.

**Cost.** One more file. A schedule with `--user` no longer deletes the files that release 6 named for it. An outage and a recovery that both fall between two backups are not noticed.
