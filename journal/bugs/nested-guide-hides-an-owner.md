# With one node down, a forwarder never reached an owner

**Found by** the simulator, once it demanded answers while a node was still down. It was not tried on real nodes, where it takes a cluster that is too large for a full mesh.

**How it showed.** A node outside a slot got `CLUSTERDOWN` for it again and again, though four of five members were up and kept naming the owner.

**Cause.** The dead node was its only corner toward that owner. It then knocks through the last member that has named the owner. That was one which it reached through a nested tunnel itself, and so always answered last. Tunnels nest only once, so no knock was sent.

**Fix.** A node becomes the guide only if its link can carry a knock.

**Test.** `TestAForwarderWithoutACornerReachesASecondOwner`. Its first form passed without the fix. It fails once the forwarder has restarted, and the round trip is short.
Since a short row has [stand-ins for its corners](short-row-has-one-corner.md), the story cuts those off too. It still fails without the fix.

**Cost.** None.
