# Status said of a dead node that it was given fewer slots

**Found by** a run of CI, in the tutorial's test.

**How it showed.** After n1 was killed, status had a further line: "Given fewer slots after overload or slow answers, though the latest commit was quick: n1." The test repeats status until it is as the page shows, and the line never went.

**Cause.** Owners report a member as slow by the flags of its last frame. n1 had had a slow commit just before its death, so that stood for good. And a node with no report has a commit time of 0, which status took for a quick one.

**Fix.** Status counts no withheld slots for a node that is down. That is in the survey and not in the owners' reports, so it holds beside nodes of release 8 too. The other notes on a node's condition come from its own report, and so cannot outlive it.

**Cost.** None.

**Test.** `TestASlowDiskIsANoteAndASparedMemberNoProblem` printed that very line before the fix. The failure of the tutorial's test itself was not staged again.
