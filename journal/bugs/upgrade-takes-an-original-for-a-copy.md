# Before the finish, `resume` took a superseded original for a moved disk

**Found by** a tester, which was a model, in [the fix for nodes of release 4](old-node-counts-a-superseded-original.md).

**How it showed.** The copy is down, n2's disk is lost, and the original is back. Plain `resume` salvaged from it, and lost a write.

**Cause.** The original had erased its own grant. A whole disk with no grant and no sign of a loss is what a moved one looks like, and `rescue` took only the once-trusted for superseded.

**Fix.** That fix is undone, so the grant stays, and shows the supersession.

**Test.** "an original is back" in `TestResumeTakesARiskOnlyIfToldTo` has the rule, and `TestAnOriginalIsSupersededDuringAnUpgradeToo` the takeover. Neither was seen to fail with the undone fix; the tester's script was.
