# A second failed node sent a package back to its frozen one

**Found by** two testers, both models, after [the fix for refused dials](subscriber-goes-back-to-its-frozen-node.md).

**How it showed.** One node of five had failed, and the clients' own, their *home*, then froze. If the first was frozen, 20 of 60 writes failed at a timeout of 2.5 s.
If it was dead behind a port forwarder, which accepts and then closes, 20 of 60 failed at 2 s. Now none does in either.

**Causes.**

1. Only a refused dial cost no turn. An end of file in the greeting cost one.
2. After each try that was silent, the link listened to its old socket for as long again, though that had been listening all along.
3. After a node that has never answered, the next turn went to home, since the listed addresses may lie behind a balancer.

No order of tries mends the third, because two histories look alike. In both, the old socket is silent, and so is a listed node. In one, two nodes are frozen, and a turn at home is wasted.
In the other, home is a balancer with a dead socket, and every turn elsewhere is wasted.

**Fix**, in all three packages. Any quick failure to open a link costs no turn, unless the login or its provider is at fault. A try counts as listening.
From the second try on, a spare link tries home beside the next node, and takes over if it answers and the other does not. A home that the cluster does not list may be a balancer, and is tried so from the first.
Blocking redis-py gives it a thread, as it does a scout. The Go client has always tried side by side.

**Options.** A hundred blocking redis-py clients each made one write at the default timeout of 5 s, through relays that stood for nodes, on two shared cores. Home was never listed. Each cell has the range of its runs; those of the middle columns alternated with the old code's.

| | Before (4 runs) | A scout tries home (bccc731e, 2 runs) | A spare link does (018e6e5f, 3 runs) | From the first try, if unlisted (7216fe2c, 3 runs) |
|---|---|---|---|---|
| Home alone freezes: p50 | 0.66-0.75 s | 0.82-0.83 s | 0.64-0.69 s | 0.78-0.83 s |
| Four nodes of twelve are silent: p90, failed writes | 3.1-3.2 s, 1-9 | 1.1 s, 0 | 1.1 s, 0 | 1.1-1.2 s, 0 |
| A balancer's socket dies: p50 | 1.7-1.8 s | 2.0-2.1 s | 1.6-1.7 s | 1.1 s |
| So does a third of its new ones: failed writes | 29-46 | 35-47 | 1-4 | 0-2 |
| Sixty dead sockets of one pool, used over 4 s: p50 | 1.5 s | 1.0 s | 1.0 s | 1.0 s |

The scout was the smaller change, and passed both testers' scripts. But it only reports that home answers, so the client had to be lucky with the balancer twice. Nobody had reported the fourth row; it came out of this comparison.
The last column came from the case `balancer`, which failed because two listed nodes were tried in vain, where one had been.

| Considered, and not built | Why |
|---|---|
| Never go home if home is listed under the address that was dialled | It does nothing for a host name, and strands a client whose firewall admits one node. |
| Race several nodes from the first try | It would save half a second when two fail, and multiply the TLS handshakes of every plain failover. |

**Cost.** A client that knows its node by an unlisted name dials it once more as it leaves. While no node greets in time, a connection makes up to nine dials in 5 s, where it made three. A reply that comes during a try is taken when that ends, which now happens in every turn.
Each silent node that is tried still costs its turn: 0.5 s for a command and 1 s for a subscriber, doubling after every second.

**Tests.** `silent-neighbours`, `wide-balancer` and `forwarded-neighbours` failed before in ten, ten and eight of the ten kinds of package client. The last judges nothing if the machine is so busy that the dials outlast the patience.
