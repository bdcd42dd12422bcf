# A plain expiry ended early by the drift of a clock

Row 58 of the list of known bugs. The simulator had found it, and its check had then been loosened ([time](../time.md)). A real monotonic clock cannot be made to drift here, so it was reproduced in the simulator alone.

**How it showed.** With an owner whose monotonic clock gains 0.4%, a key of 40 s ended early by the client's stopwatch.

**Cause.** Leases have a margin for that, and expiries had none.

**Fix.** An expiry after a given time has a lease's margin, 1% and 1 ms, up to 250 ms. `PTTL` hides it: what lies beyond the key's deadline is not shown. That needs no new field, and was the objection to a capped margin before. The simulator's check is strict again.

**What cannot be fixed.** A clock that may be off by a rate r is uncertain by r times the term in both directions. So no margin keeps a long term both never early and within a second. 250 ms covers the most that NTP slews, 0.05%, for 500 s, and a free-running crystal of 50 ppm for 83 minutes. A clock that NTP holds has no lasting error of rate.
`EXAT` gets no margin. It names a time of day, which the cluster knows only by its clocks, so it is as exact as those. And a margin would do harm there: a quota that ends with its shift would count the next shift's first takes, and then forget them.

**Tests.** `TestAFastMonotonicClockEndsNoExpiryEarly`, with a planted mistake, and `TestAnExpiryHasAMarginThatClientsDoNotSee`. Four tests of package `register` waited for the exact term, and now wait for the margin too.

**Cost.** Such keys last up to 1% and 1 ms longer, and at most 250 ms. `PTTL` says 1 meanwhile.
