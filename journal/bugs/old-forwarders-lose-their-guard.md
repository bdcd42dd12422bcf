# During an upgrade, forwarders of release 4 lost a guard of their order

A lead from a tester (a model) who read the work that was brought over. It could not trigger it on real nodes, in 13 runs; the simulator shows the owner's side.

**Cause.** [The guard in the router](../order.md) replaced an owner's refusal of a try that reaches a shard before its slot. That work was written as part of release 4. Now that release 4 is out without it,
its routers depend on the refusal, and a new owner beside them no longer made it. A resent read could then see its connection's later write while the cluster sharded itself.

**Fix.** Until `upgrade finish`, owners keep the refusal, and serve only once their sweep is chosen, as they did for release 3.

**Test.** `TestUntilAnUpgradeIsFinishedThatReadIsRefused` failed before.

**Cost.** Until the finish, a takeover takes a round trip and a sync more, and sends no patches.
