# After a power cut, leases were late by the idle time before it

Row 52 of the list of known bugs. The manual admitted it, and a tester, which was a model, reproduced it.

**How it showed.** An outage of 2.8 s made a lease of 40 s end 36.7 s late.

**Cause.** The clock that dates states goes on after a reboot from its reading in the last commit. An idle node made no commits.

**Fix.** A node that holds any lease or expiry makes a commit each second. The script's lease is now late by 1.3 s after an outage of 1.4 s. The outage itself [cannot be counted](lease-late-without-all-rebooting.md).

**Test.** `TestALeaseCountsTheIdleTimeBeforeAPowerCut`, with a planted mistake.

**Cost.** One small synced write a second on an otherwise idle node with such keys.
