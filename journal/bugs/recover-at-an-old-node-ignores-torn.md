# `recover` at an old node ignores torn copies

**Found by** a tester, which was a model. During an upgrade, with a node of release 6 first in `--addr`, `recover --torn drop` served about 640 of 1,500 transfers half done.

**Cause.** The command went to the first node that answered, which knew neither the flag nor [the mark](recover-shows-half-a-transaction.md).

**Fix.** It goes to an upgraded node. With none among the addresses it refuses, if the cluster has one or `--torn drop` was asked for. **Cost:** it may ask every address first.

**Test.** `TestARescueGoesToAnUpgradedNode` failed before. The script passes.
