# A subscriber that knew its node by a name was slow to leave it

**Found by** a tester, which was a model, in Python and JavaScript; go-redis had it too. With a host name and one of five nodes frozen, about one subscriber in five was silent for 4.6 s, where the manual says 2 s.
With two of five frozen, 10 of 80 got an error, and 8 to 11 s of silence, while a majority served. [Hearing a silent node out](slow-replies-blind-subscribers.md) had made those longer.

**Cause.** The client took the frozen node's listed address for another node. That try failed at an address which it had never reached, so its next went back to its own address, as behind a balancer.

**Fix.** When an address fails, so does the `myself` of the last `CLUSTER NODES` that was read there. Behind a balancer that may be a sound node, which then only comes last for 5 s.

**Test.** `named-home` failed before in go-redis, redis-py and node-redis. The old choice was random, so it shows the fault in most runs and not in all. The tester's script passed five times.
