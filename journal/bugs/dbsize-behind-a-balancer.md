# Behind a balancer, `DBSIZE` stayed on a frozen node for a minute

**Found by** a tester, which was a model, by reading. All three packages had it. No answer was wrong.

**Cause.** A node may take a minute over `DBSIZE`, as long as it [answers on a second connection](dbsize-holds-client-on-frozen-node.md). A balancer leads that to a healthy node. A dead socket to a healthy node had the same effect, with no balancer.

**Fix.** A first `DBSIZE` counts as silent after 2 s, and is sent again through whichever node answers. The repeat has the minute. It is the rule for large uploads, which also leave a silent node only once.

**Cost.** A count of over 2 s is made twice, and ends that much later. One of 2 million keys [takes 0.26 s](../figures.md) on two cores.

**What no client can mend.** Take two histories behind a balancer. In one, the node works for 50 s and then answers. In the other, the socket has died. Until then the client sees the same in both: silence there, and a healthy cluster on every other connection.
A count can be repeated to find out. A `FLUSHALL` cannot, so leaving early would only turn a success into `UNKNOWN`, and it keeps its minute. So do the `REGRID` commands, and a repeated count whose connection fails as well.

**Considered, and not built.**

- Comparing `CLUSTER MYID` on the two connections shows that the second proves nothing, but not whether the first is frozen. Leaving then would start every long count behind a balancer anew, again and again, and turn a slow `FLUSHALL` into `UNKNOWN`.
- The other node could tell, by `fail` in `CLUSTER NODES`. But users may lack the right to that, and it says nothing of a dead socket.
- Counting on both connections would work for `DBSIZE`, at twice the work, with a third connection and a reader for two sockets in each language.
- Doubling the wait at each repeat would cover a second failure too, but make a long count up to six times.

**Tests.** `lost-count` failed before in all ten kinds of package client. `long-count` checks that a slow count still ends.
