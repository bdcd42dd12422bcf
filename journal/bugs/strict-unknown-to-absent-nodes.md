# Nodes that were down never heard of strict

**Found by** a tester, which was a model (row 12 of the known bugs).

**How it showed.** The command succeeded with two nodes down. After a power cut, the setting was only on two reverted volumes and a late node, and the other four lost a write.

**Cause.** A candidate goes by its own node's stored map, and the command waited only for the map's register.

**Fix.** The command has every node that is not lost store the map, and fails with the names of those that did not. It does so even if the map has the setting already.

**What was wrong with the first fix.** It let any change succeed that was less safe than the map's setting. But a command that fails has changed the map too. I saw that, and thought it too unlikely. Within half an hour a tester, which was a model,
lost a write to it: `on`, a failed `strict`, and then `four-of-five`. The map remembers `on` until every node has stored a later revision.

**Test.** `TestASaferSettingMustReachEveryNode`.
