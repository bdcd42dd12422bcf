# A watch was deaf after a recovery

**Found by** a tester, which was a model.

**How it showed.** Most disks were lost, and `regrid recover` ended within the Go client's 30 s. Its `Watch` gave no error, and then ignored each new write until the key's version had passed its former one. The agent and the go-redis package share that code.

**Cause.** The client dropped any state that was older than its last, in case a node had given a stale one after a reconnect. No node does: each state is read through a majority after the subscription. So an older one can only come from a recovery. Nodes, prefixes and the packages for Python and JavaScript already took any other version as news.

**Fix.** Such a state fails the watch, with an error that says why. A subscriber of the agent or of go-redis gets the notice that it gets in an outage, and then the state. To yield the older state would break the promise that a watch never goes back.

**Cost.** None without a recovery.

**What is left.** If writes bring the key to exactly its former version before the watcher is back, it keeps the lost value until the next write. Nodes wait by version too. The tester saw that once by hand, and a channel's subscriber miss messages in the same way. Left to try: have `recover` raise the versions of its slots by the clock, as an import does, which would also keep tokens from repeating.

**Tests.** `TestWatchFailsRatherThanGoBack` waited in silence before. `TestWatchNeverGoesBackAfterAReconnect` had its nodes give older states, and expected silence. It now has them repeat a state, and give one absence two stamps.
