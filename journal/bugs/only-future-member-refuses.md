# A newcomer refused the slots that were to be its alone

**Found by** a model that repeated the tests on busy cores. `TestASlotIsFoundWhileItWaitsToMove` got `CLUSTERDOWN` from a healthy cluster with one replica.

**Cause.** Such a newcomer has nobody to ask for the owner, which announces itself. The owner's first lap after the new map only asks for a link, and the next comes 250 ms later. The newcomer saw no member worth waiting for, so it refused as soon as it had run for 0.5 s. The test passed only if the join, the map and both laps fitted in that time.

**Fix.** For 0.8 s after a new placement, requests wait if it wants their slot on this node alone.

**Test.** `TestTheOnlyFutureMemberWaitsToHearOfTheOwner` fails without the fix. The test with real nodes is unchanged: it failed 24 of 300 runs before, and none of 360 after.

**Cost.** If that owner is dead, requests within those 0.8 s wait for their refusal.

**Wrong guess.** The newcomer logged "another node has the peer's address" of its own id. That is only an effect: a search that fails asks for a link to each wanted member, and so to the node itself. The warning can still appear.
