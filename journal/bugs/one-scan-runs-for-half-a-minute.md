# One `SCAN` ran for half a minute

**Found by** a tester, which was a model, with 20,000 keys of 1 KB and a pattern of 502 bytes. It went on after its client had gone.

**Cause.** The node looked at the time only between waves of up to 256 pages, and a match can take over a millisecond.

**Fix.** It stops matching after 0.2 s, if need be within a page. The cursor is then the position of the next key that the user may read.

**Test.** `TestAScanThatMatchesSlowlyEndsWithinAPage`. The script's scans now take 0.4 s each.

**Cost.** A look at the clock for each key.
