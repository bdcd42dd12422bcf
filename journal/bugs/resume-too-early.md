# A `resume` that came too early did nothing

**Found by** a tester, which was a model, once, at a load average of about 100.

**How it showed.** With four of five nodes started after a power cut, `regrid resume` said "no slot has a majority that waits to resume". After 36 s it advised running `regrid resume`.

**Cause.** It asked once, and then only waited. A node that misses the question counts as silent. That nodes did so in the tester's run is inferred: one was "slow" just before.

**Fix.** If the first answer restarts no slot, and slots stay without an owner, it asks once more, and reports only that answer.

**Not chosen.** Asking for as long as more slots are freed would also cover a large cluster with one late node. But a word that has been acted on would then vouch for nodes that started later,
perhaps from a snapshot, which `renew.go` takes care never to do. In that case the closing status still says to run `regrid resume`.

**Test.** `TestResumeAsksAgainOnlyIfItHasRestartedNothing`.

**Cost.** A `resume` that can do nothing makes one more call, and gives its reasons at the end, about 5 s later.
