# A member that is behind takes over, and copies the slot first

**Found by** a tester, which was a model. **It is open.**

**How it shows.** Two members missed 13 MB of a slot. They returned over 12 Mbit/s as the owner and another were cut off. A small key got `CLUSTERDOWN` for over 15 s, in three clusters of eight, though the third member had everything.

**Cause.** By reading, `yieldToFurthest` (`paxos/merge.go`) leaves the slot to that member only once, and never if its process has restarted. The next campaign fetches every register.

**No fix was tried.** The test has the restart.

**Test.** [`laggard-copies-the-slot-before-it-serves.sh`](../../test/known/bugs/laggard-copies-the-slot-before-it-serves.sh), expected to fail.
