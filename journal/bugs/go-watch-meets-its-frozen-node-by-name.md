# A Go Watch left its frozen node for the same node under another name

**Found by** a tester, which was a model. [The fix for two frozen nodes](go-watch-returns-to-a-frozen-node.md) made it, so no release has it.

**How it showed.** `Addrs` had host names, and the nodes advertised addresses. After a rolling restart one node of three froze, and 18 of 200 watchers heard the next change after 3.1 to 3.6 s.

**Cause.** The choice of the node that had failed longest ago included the configured addresses that the cluster does not advertise. Those had never been tried, so they won.

**Fix.** It draws only on the nodes in everyday use. It costs nothing.

**Test.** `TestWatchTakesNoUnadvertisedAddressWhileANodeIsUp` failed before.
