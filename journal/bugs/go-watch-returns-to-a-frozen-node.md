# A Go `Watch` went back to a frozen node that it had just left

**Found by** a tester, which was a model. With two of five nodes frozen, 3 of 150 clients heard the next change after 8.5 s.

**Cause.** The watches' connection avoided only the last node that had failed. So it could go from one frozen node to the other and back, and that third try had the 5 s that allow for a slow network.

**Fix.** Of the nodes that are up, it takes one that has never failed it, or else the one that did so longest ago.

**Test.** `TestWatchTriesEveryNodeBeforeOneThatHasFailed`. It failed in 10 of 10 runs before, though the old choice was random. In two runs of the tester's script, all heard within 3.6 s.

**Not changed.** The try after a silent opening still has 5 s, which a third frozen node would use up. With the short time for each new node, a slow network would outlast `RetryFor`.
