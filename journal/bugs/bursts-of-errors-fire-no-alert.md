# Bursts of errors fire no alert

**Found by** a tester, which was a model. 500 errors every 30 s, scraped every 10 s, never fired `RegridRequestsFailing`.

**Cause.** [The fix](failing-requests-alert-cannot-fire.md) for slow scrapes used `irate` alone, which is 0 after each quiet scrape.

**Fix.** The rate over a minute, and `irate` only where a minute lacks two scrapes. **Cost:** none.

**Test.** "requests fail in bursts" in `test/alerts.yml` failed before. The script passes.
