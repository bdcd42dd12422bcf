# A node that is behind for lack of memory is ready

**Found by** a tester, which was a model. After the next node stopped, 184 of 200 reads failed.

**Cause.** `MayStandIn` [looked only at the disk](rollout-takes-the-pod-beside-a-full-disk.md).

**Fix.** Full memory counts like a full disk, if the owners say that the node is behind. A full node that has every write stays ready.

**Test.** `TestANodeThatLacksTheMemoryToCatchUpIsNotReady` failed before. The script passes. One run, on crowded cores, could not load its keys.

**Cost.** Each probe of a full node asks its neighbours. Under load it may be briefly behind, and so unready.
