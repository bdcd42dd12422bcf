# One watched key shut its user out of a prefix

**Found by** a tester, a model, in [the release's recorded check](../check-release-8.md). On nodes of 1 GiB with credentials, no follower of a prefix got a state for 20 s after a power cut.

**Cause.** A user who held anything had to leave as much free again as it took. A key's watch takes 1 KiB, and a prefix half of all there is on such a node. So the two fitted in one order and not in the other, and after a restart the keys came first.

**Fix.** What must be left is no more than the user holds. Both then fit in either order. No second user can follow a prefix on so small a node, as before.

**Test.** `TestOneSmallThingDoesNotDoubleThePriceOfALargeOne` failed before.
