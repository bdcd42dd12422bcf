# A stalled disk stopped the finish

**Found by** the author of [the finish without absent nodes](../absent-nodes.md), a model.

**Cause.** A node that answered had to store the first step.

**Fix.** One that does not counts as absent, if the others are a sound majority of every slot, and none is moving. The node that runs the finish must still store it.
`node remove --cancel` and the settings now also prefer an upgraded node among those of `--addr`; that has no test of its own.

**My wrong guess** was that the stalled node would follow from memory. It waits for its disk, and the command waited for it. Now the command names it after 5 s, once every slot serves.

**Test.** `TestAFinishDoesWithoutStalledDisksUnlessAMajorityNeedsThem` failed before. The script passes, and the cluster is healthy after the thaw.

**Cost.** That node has no links until its disk works.
