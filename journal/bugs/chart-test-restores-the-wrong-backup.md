# The chart's test could restore the wrong backup

**Found by** a model that repeated the tests on busy cores. `test/containers/run.sh` restored 0 registers in one of two runs.

**Cause.** It founded the new cluster, and then listed the backups, of which it expected one. The backup pod tries again 5 s after its first failure, and had by then saved the new, empty cluster.

**Fix.** The test lists them before it founds. It checks the same, and passed seven runs of seven.
