# Before the finish, most slots never resumed after a power cut

**Found by** a tester, which was a model, in [the fix for nodes of release 4](old-node-counts-a-superseded-original.md).

**How it showed.** Four of five upgraded nodes were back. After `resume`, 12,872 slots stayed without an owner.

**Cause,** by the tester's reading. A takeover on an assumption needed a pre-vote by every member. Idle campaigns are paced, and each node spent its turns on slots for which it waited itself. The simulator's few slots could not show that.

**Fix.** That fix is undone. The tester's script then served every slot in 5 s.

**Test.** `TestMixedReleasesKeepEveryPromise` failed with the undone fix.
