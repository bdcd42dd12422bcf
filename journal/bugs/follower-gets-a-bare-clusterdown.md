# The error that ended a stock follower had no `ERR` before `CLUSTERDOWN`

**Found by** a tester, which was a model, after killing two of three nodes.

**Cause.** That error is no reply, and so missed the step that masks and counts them.

**Fix.** It takes that step. There is no cost.

**Test.** `TestAPrefixIsFollowedThroughAKillUntilTheMajorityIsLost` now asks for the mask.
