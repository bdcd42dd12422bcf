# An emptied cluster's backups pushed out the last full one

**Found by** the project's own records. There was no script.

**How it showed.** After a `FLUSHALL` the last full backup stayed for `--keep-days`, and no alert fired. `backup schedule --user` did not say that it saves only that user's keys.

**Cause.** Retention counted backups, whatever they held.

**Fix.** The newest backup that has at least half the size of the largest always stays. `RegridBackupShrank` fires for a day once a backup has less than half the size of an earlier one. Each scheduled backup says whose keys it has, as an export does.

**Tests.** `TestTheLastFullBackupOutlastsThoseOfAnEmptiedCluster`, `TestOneUsersViewsDoNotHoldUpAnothersBackup` and a case in test/alerts.yml.

**Cost.** One more file, until the data has grown back to half, or the operator deletes it. A loss of less than half looks like ordinary deletes.
