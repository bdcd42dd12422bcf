# A removal asked a node that had missed the finish

**Found by** a tester, which was a model.

**How it showed.** `node remove` failed if the first of its addresses was a node of release 6 that had missed `upgrade finish`.

**Cause.** [An earlier fix](old-node-defeats-resume.md) had only `resume` and `recover` look for an upgraded node.

**Fix.** Every command that changes the cluster does.

**Test.** `TestARescueGoesToAnUpgradedNode` fails without the fix, for a removal and for a setting. The script passes.
