# The alert on failing requests cannot fire at the default interval

**Found by** a tester, which was a model (row N66). At 95 errors a second, `RegridRequestsFailing` was never pending.

**Cause.** A rate over one minute needs two samples, and Prometheus scrapes once a minute unless told otherwise. The project's test had set one second.

**Fix.** The rule uses `irate` over five minutes, which goes by the last two scrapes. A plain rate over five minutes would have let one short burst hold it for all of them. No other rule has so short a range.

**Cost.** None.

**Test.** "requests fail, and are scraped once a minute" in `test/alerts.yml` failed before. The script passes.
