# A node that is behind for lack of memory is ready

**This is open**, and there was no time to try a fix. **Found by** a tester, which was a model. After the next node stopped, 184 of 200 reads failed.

**Cause.** `MayStandIn` [looks only at the disk](rollout-takes-the-pod-beside-a-full-disk.md).

**Test.** `test/known/bugs/node-behind-for-memory-is-ready.sh`.
