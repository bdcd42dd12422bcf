# `resume` asks the node that was left behind

**Found by** a tester, which was a model. With a node that [had missed the finish](old-node-defeats-resume.md) first in `--addr`, each `resume` failed with "the cluster map keeps changing".

**Cause.** The command took the first node that named a cluster, and that one cannot read the map.

**Fix.** It prefers an upgraded node, [as `recover` does](recover-at-an-old-node-ignores-torn.md), at the same cost.

**Test.** `TestARescueGoesToAnUpgradedNode` failed before. The script passes.
