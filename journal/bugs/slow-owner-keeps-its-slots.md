# A node that was a second away kept its slots, or was handed them again and again

**Found by** a tester, which was a model, as `slow-owner-keeps-its-slots` and `slow-node-unseats-owners`. 80ced39 has both. Nothing was lost or wrong.

**How it showed.** One node's round trip to all others grew over 5 s to 1 s. 30 s later it still owned its slots, and a third of the other two nodes' writes got `UNKNOWN`.
If the round trip jumped, the others took its slots, and then handed them back and retook them, 25,000 to 53,000 times in 15 s.

**Cause.** Small frames kept coming without a gap, so the node was neither suspected nor clogged. The only rule for distance needs the far node to call the steward and to fetch the new map.
That call has 500 ms, and so has the making of any connection.

**Fix.** The neighbours judge, on the links that they have. A peer is *remote* if every round trip to it for 5 to 10 s has taken 450 ms more than those to a majority do now.
It is sent the packet that a [narrow uplink](narrow-uplink-keeps-its-slots.md) gets at the same 450 ms. As there, a node that most neighbours tell so steps down, and says that it is unfit.
The verdict is relative, so no node is remote if all are far apart or starved, or if the majority needs it.

**Tests**, in the simulator: `TestANodeThatIsASecondAwayGivesUpItsSlotsUntilItIsNear`, `TestNoSlotIsHandedToANodeThatIsASecondAway` and `TestOwnersStayIfNoNearerMajorityCouldServe`. `sim/heuristics` sees each fail without its rule.
On real processes, 95 of 286 writes failed before and none of 3,150 after, and the takeovers fell from 25,524 to none. Five nodes gave no errors and no takeovers either.

**Cost.** Requests for its slots fail for the 5 to 10 s that the verdict takes, and after a jump a few seconds of vain hand-overs can remain. A remote node owns nothing even in a preferred zone. A node of release 4 ignores the packet, so both bugs remain for it.
A node whose own traffic keeps its links' queues that long gives up its slots too, and gets them back 2 s after the queues have drained.

**What would not do**, by reading. A longer timeout for the call leaves the connection's own, which is short so that a healed network is found soon. A node that judged itself by its own round trips would step down also where all are far apart.

The first version also had each neighbour withhold slots by its own verdict. No story missed that rule, since the node says that it is unfit, so it went.
