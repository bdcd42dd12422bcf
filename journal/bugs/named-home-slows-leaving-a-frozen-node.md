# A subscriber that knows its node by a name is slow to leave it

**Open.** **Found by** a tester, which was a model, in Python and JavaScript; Go was not tried. With a host name and one of five nodes frozen, about one subscriber in five is silent for 4.6 s, where the manual says 2 s.
With two of five frozen, 10 of 80 got an error, and 8 to 11 s of silence, while a majority served. [Hearing a silent node out](slow-replies-blind-subscribers.md) made those longer: they were 4 s and 6 s.

**Cause.** The client takes the frozen node's listed address for another node. That try fails at an address which it has never reached, so its next goes back to its own address, as behind a balancer.

**Not tried,** for lack of time: to count the `myself` line of `CLUSTER NODES` as the address that it was read at. Behind a balancer that address is many nodes, so the rule needs care.

**Test.** `test/known/bugs/named-home-slows-leaving-a-frozen-node.sh`.
