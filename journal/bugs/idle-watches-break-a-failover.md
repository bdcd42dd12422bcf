# Many idle watches make a failover give errors on few cores

Part of row 65. Found by a tester (a model), as a lead. **Open; reproduced, and no fix has been built.**

Five nodes on three cores; four have a subscriber, and the fifth is killed. 300 writes with ids follow. One run each.

| Keys watched on each | The writes before the kill | At the kill |
|--:|--:|---|
| 10,000 | 0.01 s | 0.63 s |
| 15,000 | 0.03 s | 15 errors |
| 30,000 | 0.29 s | 56 errors |
| 60,000 | 1.00 s | 131 errors |

**Cause, by reading.** An idle watch is two reads a second, so from 30,000 on these cores were overloaded before the kill. Below that, the watches make all 3,277 vacant slots *wanted* at once, and the slots that writes await lose their head start.
Any load that touches every slot does the same, and the failover then takes as long as the CPUs need for all of it.

**What a fix needs.** A watch's first try must not make its slot wanted, nor count as a failure for `REG.WAIT`, which has no patience. A node that does not hold the slot must ask for the owner without wanting it, which is a new message.
To ask only once the watch's own half second is over would not help: with a dozen watches in a slot, the first is over within 50 ms.
