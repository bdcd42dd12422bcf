# No alert fired if scheduled backups never started

**Found by** a tester, which was a model.

**How it showed.** The schedule exited at each start. Prometheus saw its target down, and no alert was pending.

**Cause.** Both rules needed an earlier sample of the schedule's own.

**Fix.** `RegridBackupDown` goes by `up` for the job `regrid-backup`, and so also covers one of two schedules.

**Test.** A case in test/alerts.yml. The script passes.

**Cost.** None, but the job must have that name.
