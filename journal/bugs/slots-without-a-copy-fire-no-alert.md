# Slots that no node held fired no alert

**Found by** a tester, which was a model, once; I repeated it.

**How it showed.** Three nodes with one replica, and one came back on an empty directory. Status named 5,462 slots without an owner, but every gauge in `deploy/alerts.yml` was 0.

**Cause.** `regrid_slots_ownerless` counts only slots that the node holds.

**Fix.** `RegridSlotsMissing` adds up what the nodes own, and fires if that is short of 16,384 while all are scraped. In my rerun the sum was 10,922.

**Test.** `test/alerts.yml`, which CI runs in `promtool`. It fails with the rules from before. conda-forge's Prometheus has no `promtool`, so CI unpacks Debian's.
