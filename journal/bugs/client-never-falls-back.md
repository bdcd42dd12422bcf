# Two kinds of client never turn to TCP

**Found by** a tester, which was a model. Release 8 has both.

**How it showed.** UDP got blocked, and a client that read every 5 s with a timeout of 100 ms failed for good. And behind a filter that dropped small packets only, each of the agent's writes was `UNKNOWN`.

**Cause.** What a client learned was kept in the call, and ended with it. Only a call that lived for 150 ms put the path in doubt, and the 3 s before a verdict began anew after each quiet spell. Losses were counted for each call, and acted on at a fifth exchange, for which the agent's timeout had no room.

**Fix.** The Clerk keeps the time of the first unanswered attempt, and the count of lost exchanges. A quiet spell resets nothing. Probes after the loss of a small call are small, so a filter by size is found like any other.

**Cost:** after a call that was given up unanswered, the next waits a round trip for a probe.

**Test.** `TestCallsThatAreGivenUpEarlyLeadToAVerdict`, `TestSeldomCallsLeadToAVerdictOnOneNode` and `TestLossesAddUpOverCalls` failed before. Both scripts pass: the quiet client's third call succeeds, and the agent's first.
