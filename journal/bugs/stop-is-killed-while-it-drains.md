# `regrid dev` and the fault run killed a node that was stopping as it should

**Found by** `TestMixedReleasesKeepEveryPromise`, in four runs of four, once it restarted nodes of release 5. No answer was wrong.

**How it showed.** `finish-upgrade: n1: signal: killed`. I first took it for a hang that the mix of releases had caused. A dump of the node's goroutines showed it in `front.Shutdown`, with all its slots handed over.

**Cause.** A stopping node [gives a busy connection 20 s](sigterm-cuts-a-long-pipeline.md) if that has written without ids, and some of the fault run's callers do so without a pause. The code that starts local clusters
is older than that rule, and killed a node 15 s after `SIGTERM`. Releases 3 and 4 did not wait so long, and no test in CI had restarted a later one under that load.

**Fix.** It waits 30 s, as `deploy/regrid.service` does. Those stops took 21 to 22 s, and ended cleanly. A stop that the unit would have killed still fails the run.

**Cost.** The test takes about 20 s longer for each such stop.
