# A flood of datagrams cost a light client of the same user its leases

**Found by** a tester, which was a model, before any release had datagrams. Beside 40 busy clients, one with five leases of 2 s lost up to all of them in 15 s. Over TCP it lost none.

**Cause.** Datagrams have [one line for each user](../shedding.md), where connections each have a share. So a renewal waited behind the flood, or was held back with it, and then paused.

**Fix.** Nodes first learned to spare light clients, and it still lost two or three. Now a renewal's datagrams get one turn, of a sixth of the lease's time at most. Its further attempts take TCP. In one run of the tester's load it then lost none, and no call of it failed.

**What I rejected.** Renewals by TCP alone would cost each holder a connection to each owner, on a healthy cluster too.

**Test.** `TestARenewalThatNoDatagramCarriesTakesTCP` failed without it, for datagrams that are lost and for those that are refused.

**What is left.** A light client's other calls still share the line: in that run their median was 110 ms, and the longest took 600. A line for each client would mend that, and costs a node memory for each.

Later that became [a second renewal beside a late one](../agent.md#which-becomes-the-engine), by TCP.
