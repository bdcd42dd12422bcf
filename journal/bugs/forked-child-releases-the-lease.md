# A forked child released its parent's lease

**Found by** a tester, which was a model, by reading. It reproduced: a child that left a Python lease block by `sys.exit` ran the block's end, and another holder got the lease while the parent's stopwatch still ran.

**Fix.** Only the process that took the lease releases it at the block's end. An explicit `release` works from any. Go and Node.js cannot fork.

**Cost.** If the parent dies, and the child ends the block, the lease lasts until its time.

**Test.** `test_a_forked_child_leaves_the_lease_to_its_parent`.
