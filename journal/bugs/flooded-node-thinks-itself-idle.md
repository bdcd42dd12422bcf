# A flooded node thought itself idle

**Seen** in the first `flood-creds` at full size after admission had learned to [excuse a slow peer](../slow-peers.md). It served 54, 99 and 64% of its capacity, and another user's p99 was 281, 240 and 358 ms.
Of three suspects, switched off one at a time, only the excuse mattered: without it that p99 was 68.

**Cause.** An excuse needs idle cores. The busy time was divided by the 16 places for workers, and not by the workers. So a full node of one core seemed 6% busy, and widened its window whenever its rate dipped.
The model has its own host, and so passed. A trace of the real rounds showed 0.06 in every line.

**Fix.** It is divided by the workers. On another machine, a run before had 62% and 293 ms, and three after had 86, 91 and 85%, and 125, 114 and 97 ms.
On the first kind of machine, with 3 to 12% of steal, it now has 111, 97 and 112%, and 157, 196 and 176 ms. The aim is 100, and c1b97172 had 157 and 198.
The figures of slow peers were taken with the bug, on nodes that were idle anyway.

**Test.** `TestAdmissionIsToldTheBusyTimeOfTheAverageWorkerThatRuns`.
