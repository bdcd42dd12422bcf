# Status counts a node that the finish has shut out as up

**Found by** a tester, which was a model.

**How it showed.** A node missed the finish, and returned on release 6. Status said "4 up", promised that the map would reach it, and stayed unhealthy after its slots were rebuilt. If it was first in `--addr`, its own frozen view was shown.

**Cause.** To name the mismatch, [the earlier fix](old-node-defeats-resume.md) put its report among those of the nodes that take part.

**Fix.** It has no report, and so is down everywhere. A set of its own names the mismatch until it is out. The command passes over an older node that sees others at a later protocol.

**Test.** `TestANodeThatWasLeftBehindIsShownAsDown` failed before. The script passes. **Cost:** none.
