# Starved nodes that rebooted beside a frozen member served keys seconds past their end

**Found by** a tester, which was a model.

**How it showed.** Five sharded nodes with right clocks, on too few cores. Four rebooted beside a frozen fifth, which returned. Keys and leases were served 1.1 to 3 s past their end, in five of five clusters.

**Cause.** An age is exact if its frame took no longer than usual, and what is usual is the least round trip so far. On a new link that may be the frame's own. A build that logged late dates showed answers that had taken 1 to 2.3 s, with a delay of 0.
The rule is older than the fixes for outages, though the tester did not see the fault without them in two runs.

**Fix.** An age is exact only if its frame's round trip was measured, and the usual one and the delay are together under half a second. Otherwise the member asks again, but no sooner than a second later, so that its questions cannot keep a link slow.

**Tests.** `TestAnAgeThatComesLateOnANewLinkMakesNoLockLate`, with a planted mistake, and `TestAMemberWhoseAnswersAreSlowIsAskedAgainAfterARest`. A first story, with a slow route and no pause, did not show it.

**Cost.** A member whose round trips to all others take half a second has no exact ages, and asks once a second for as long as it holds such states.
