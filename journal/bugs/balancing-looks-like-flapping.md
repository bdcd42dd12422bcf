# One alert fired for balancing, and none when every pod was gone

**Found by** a tester, which was a model, with `promtool`.

**Balancing.** Hand-overs count in `regrid_takeovers_total`, so a wandering surge fired `RegridOwnersFlapping`. The rule now reads `regrid_unplanned_takeovers_total`. A hand-over by an owner whose disk or link is slow counts there, since that is what the alert is for.
Subtracting `regrid_handovers_total` would not do: a node that stops is not scraped again, and the two are counted on different nodes.

**No pods.** Discovery drops their targets, so no `up` is 0. `RegridNoNodes` fires when the job has neither `up` nor any metric of regrid. `absent({job="regrid"})` never fires, since its own `ALERTS` series has that label.

**Test.** `test/alerts.yml`, and `TestOnlyAFaultCountsAsAnUnplannedTakeover`.
