# Status said that a node of an older release would join by itself

Seen once by a tester (a model), with no script. It repeats with a node of release 4 beside a cluster of version 5.

**How it showed.** The node stayed `joining`, and status said "this passes by itself". By reading, `recover` would also have put it in the map and founded slots on it.

**Cause.** Such a node announces itself, and then cannot read the map that it gets. Nobody asked it for its release.

**Fix.** Status and `recover` greet each waiting node. Status says of one that is too old that it cannot join, and what to do. `recover` leaves it out.

**Test.** `TestANodeOfAnOlderReleaseIsNeitherAwaitedNorGivenSlots`. A real node of release 4 then showed as it should.

**Cost.** One more call for each waiting node.
