# No alert named a disk that hung

**Found by** a tester, which was a model.

**How it showed.** One node's file system was frozen under writes. Status named the disk at once, but no rule on disks in `deploy/alerts.yml` had its condition. In my rerun the other nodes counted degraded slots,
whose rule waits 15 minutes and names no node.

**Cause.** The rule for a slow disk reads a histogram of commits that have ended. A commit that hangs never enters it.

**Fix.** `regrid_disk_wait_seconds` exports the figure that status goes by, which includes a write that is under way. `RegridDiskHung` fires after a minute above 1 s.

**Test.** `TestADiskThatHangsShowsInTheMetrics` fails without the gauge. The tester's script reads only the histogram, so it still fails as written. Pointed at the gauge, it saw it rise by 20 s in 20 s. `test/alerts.yml` runs the rule in `promtool`.
