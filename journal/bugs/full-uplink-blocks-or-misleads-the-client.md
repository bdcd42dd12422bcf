# A full uplink is taken for a dead node, and a dead link blocks calls

**Found by** a reviewer and two testers, which were models. Release 8 has both.

**How it showed.** Clients at 60% of their machine's uplink sent four times as much for a second, and a quarter of their calls failed from then on. And when a client's link went down, calls with a timeout of 100 ms took 3 s.

**Cause.** With `IP_RECVERR`, a drop in the sender's own queue gives `ENOBUFS`. `post` tried twice more, and then took the node for dead, which made repeats free. And the library's write waits for room in the socket's buffer, which packets that await ARP hold for 3 s.

**Fix.** On Linux a packet is sent with `MSG_DONTWAIT`, and `EAGAIN` and `ENOBUFS` count as a loss on the way. A deadline on the socket would not do: all calls share it, and each would put it off for the one that is blocked. Repeats come out of [the budget](../recovery-budget.md).

**Cost:** none that I know of. The send allocates nothing.

**Test.** `TestAFullUplinkOnlyLosesPackets` shut a node before with a short queue, and hung with a long one. Both scripts pass: in two runs, none and three calls failed after the second of the burst, and the longest call on the dead link took 166 ms.
