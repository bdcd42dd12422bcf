# With one node dead, the packages went back to their frozen node

**Found by** a tester, which was a model. One of five nodes was dead, and the clients' own then froze. A quarter of the subscribers heard the next change after 4 s, where the manual says 2 s. A quarter of the writes took 2.5 s.

**Cause.** The try beside the silent node picked the dead one. An address that has never answered may lie behind a balancer, so the next try was at the frozen home, with a wait before it and after it.

**Fix.** A refused dial costs no turn. Within the same patience, a link dials one address after another that has not failed. It goes home only when those or the time run out.

**Cost.** Behind a balancer whose nodes refuse connections, a failure costs a dial to each of them, for half a second at most and once in 5 s.

**Test.** `dead-neighbours` failed before in all ten kinds of package client. It judges nothing if the machine is so busy that the dials outlast the patience.
In two runs of the tester's scripts, subscribers heard within 1.8 s, and writes took 0.7 s at most.

A second node that is silent, or dead behind a port forwarder, [needed more](silent-neighbour-sends-a-client-home.md).
