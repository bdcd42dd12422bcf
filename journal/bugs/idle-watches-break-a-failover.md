# Many idle watches make a failover give errors on few cores

Part of row 65. Found by a tester (a model), as a lead. Fixed by [standing watches](../standing-watches.md), from format 6 on.

Five nodes on three cores; four have a subscriber, and the fifth is killed. 300 writes with ids follow. One run each.

| Keys watched on each | The writes before the kill | At the kill |
|--:|--:|---|
| 10,000 | 0.01 s | 0.63 s |
| 15,000 | 0.03 s | 15 errors |
| 30,000 | 0.29 s | 56 errors |
| 60,000 | 1.00 s | 131 errors |

**Cause, by reading.** An idle watch is two reads a second, so from 30,000 on these cores were overloaded before the kill. Below that, the watches make all 3,277 vacant slots *wanted* at once, and the slots that writes await lose their head start.
Any load that touches every slot does the same, and the failover then takes as long as the CPUs need for all of it.

**Fix.** An idle watch is no request in flight, and on a member it waits up to 0.5 s for news of the next owner before it asks. With 20,000 keys on each node, the writes at the kill took 0.06 s in two runs, against 0.56 before and 0.04 with no watches.
A node that does not hold the slot still asks, within 0.1 s, since no one would tell it.

**Test.** `TestIdleWatchesAskForNoOwnerInAFailover`, in the simulator.
