# Values that would fill any uplink benched a sound node

**Found by** a tester, which was a model (row K39).

**How it showed.** Five nodes have uplinks of 20 Mbit/s each, and sixteen clients write values of 1 MiB to one key. Its owner was benched, and so gave up all its slots, though no other could do better.

**Cause.** A lane's wait beyond 800 ms counts as [lag](../late-owners.md), and a node is late if it lags far more than a majority. But the majority's lanes had nothing to carry, so that compared loads and not nodes.
A build in which lanes counted for nothing benched nobody in this script.

**Fix.** Each burst is already timed. A node now sums those timings up, for about the last MiB in each direction of each link.
A lane's wait counts only if another link has carried at least 128 KiB, and three times as fast. Nothing new is sent, and a node of an earlier release still complains as before.

**Test.** `TestNoOwnerIsBenchedForValuesThatWouldFillAnyUplink` fails without the comparison. The stories of uplinks that really are narrow pass unchanged.

**Cost.** An owner with a narrow uplink is not benched for its lanes until some other link has carried large values, as it does when the owner has lost a slot for lack of progress. The timings end with their link.

**What is left.** The writes are still more than the uplink carries, so they fail as before. In one run, beside two other clusters on four cores, 21 of 320 got `CLUSTERDOWN`.
The row also says that saturated cores bench sound nodes. That has no script, and was not tried.
