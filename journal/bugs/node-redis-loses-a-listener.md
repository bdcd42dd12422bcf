# node-redis lost or kept a listener

**Found by** a tester, which was a model, in 5 of 400 rounds of subscribes and unsubscribes that were not awaited.

**Cause.** node-redis decides what to send by the listeners of calls that have been answered. If two listeners subscribe and the first leaves at once, it sees none yet and sends `UNSUBSCRIBE`. The second stays in its list, and hears nothing.
That is the library's own bookkeeping, so a stock client has it with any server.

**Fix.** In the package, a call waits for the earlier ones on its channels. Calls on other channels do not wait. That replaces the code which added a further listener before its confirmation.

**A wrong turn.** Turns at the client were not enough for a cluster. The call that opens its client for subscriptions reaches that after the later ones, so a listener was kept. A cluster's calls now take turns too.

**Cost.** A call that has to wait is sent after other commands that were made meanwhile, and is rejected if the client has been closed.

**Test.** "subscribes and unsubscribes of a node-redis client that nobody awaits take effect in order" tries all 125 runs of three calls, on a client and a cluster. Its first form, with four calls, failed for both before.
