# Split clocks fire no alert, and status is healthy

**Found by** a tester, which was a model (row N66). Three of six clocks were an hour off. Every `EXAT` was refused, while each node reported a skew of 0.

**Cause.** The skew was the distance to the nearest time that may be right. With two camps that span includes each node's own clock.

**Fix.** Where a node would refuse such commands, its skew is the distance to the furthest such time. So the existing alert and panel show it. Status names it as a problem.

**Cost.** `status --wait` does not return while the clocks are split.

**Tests.** `TestEveryNodeShowsThatTheClocksAreSplit` fails with the old measure, and `TestSplitClocksAreAProblem` has the status. The script passes.
