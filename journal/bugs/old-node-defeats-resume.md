# A node that returns on the previous release defeats `resume`, repairs and removals

**Found by** testers, which were models (row N48, and later `old-node-stalls-a-removal`). A node missed `upgrade finish`, and came back on its old release. `resume` then served no slot, a dead node was never rebuilt, and `node remove` never ended.

**Cause.** Such a node gets no links, but still answered the agents' calls. So it was named in permits, counted as a node that the map had yet to reach, and could be taken for the steward.

**Fix.** From version 7 on, a call names its cluster in a field that earlier releases do not read. They take it for a stranger's, and so are absent to every caller at once. Only status asks in the old way, so that it can name the mismatch.

**A first idea** was a check of the release in `sumUp`, `outOfStep` and `isSteward`. The pulses, the growth and the stored settings would each have needed one too.

**What failed.** With that alone the repair still did not come: the old node and the dead one were two silent of seven, which passed for the outage of a zone. A node that runs is no sign of that, so the steward leaves it out of that count. No test of the project's own covers this part; the script does.

**Cost.** It is rebuilt elsewhere after `--repair-after`, like any dead node. A cluster that is still at version 6 keeps the fault beside a node of release 5.

**Tests.** `TestANodeThatWasLeftBehindDoesNotDefeatResume` and `TestANodeThatWasLeftBehindCanBeRemoved` failed before. All three scripts pass.
