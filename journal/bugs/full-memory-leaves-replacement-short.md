# At the memory limit, a replaced disk was not refilled whole

Found by a tester, which was a model.

**How it showed.** Three equal nodes were filled until `OOM`, and one was replaced. It took 99% of its slots, and about 160 stayed at two copies of three.

**Cause.** `Leader.MoveTo` starts no move toward a node at its limit, and a full cluster's data is a little over that limit.

**Fix.** The map tells consensus which disk has taken which one's name. A slot of the old disk moves to that one for as long as its memory is at no higher level than the owner's.

Each half is needed. By level alone, a repair onto nodes that are full of their own would raise all of them in turn, and use up the room that deletes and renewals need. By name alone, so would a replacement with less memory.

**Test.** `TestAReplacementIsRefilledUntilItIsFullerThanTheOwner`.

**Cost.** None.
