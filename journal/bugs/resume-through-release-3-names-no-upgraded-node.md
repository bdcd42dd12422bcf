# `resume` through a node of release 3 did nothing, and did not say why

**Found by** a tester, which was a model, in [the fix for nodes of release 4](old-node-counts-a-superseded-original.md).

**How it showed.** In a mixed cluster after a power cut, `resume` with only an old node's address found no slot to resume, and printed a status that advised `resume`.

**Cause.** The command looks in the old node's status for an upgraded one to name, and release 3 does not tell.

**Fix.** If slots stay down and the node that was asked is old, the error asks for an upgraded one. **Cost.** None.

**Test.** `TestResumeFindsAnUpgradedNode`, from release 3.
