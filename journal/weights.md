# Weights, and news that travels with calls

## The problems

1. At the peak one register takes 100,000 calls a second, and [its owner drowned](headroom.md). [Detours](detours.md) stopped as soon as the client's connection to it was busy. Each client must also learn them from its own late replies.
2. The Go client refreshed its routes after trouble, and otherwise every 30 s. A node that returns causes no trouble, so for that long the survivors kept all the sockets, and forwarded too.
   The generator hid this: one process asked twice a second, for all its clients.

## What the routes say

| Option | |
|---|---|
| The steward gives each hot slot's members a weight | Not built. A failover makes the weights wrong at once, and new ones take over a second. A p99 over 30 s allows 0.3. |
| Each owner tells its clients what share to send elsewhere | Not built. Its word dies with it, and its heir gets the whole slot. A client would also have to ask every node. |
| **The routes give the demand, and each client works the weights out** | The slots' rates do not change in a failover. A client weighs again the moment that it finds a node down, and clients that know the same get the same answer. |

A node's load is its hot slots, its share of the rest, and an *extra*: how much busier it was than its own clients' calls explain. That covers slow machines, catch-ups, and the owner's part of forwarded calls.
Only the extra depends on what clients do, so only it could swing, and it is a mean over 3 s. Rates are the highest of 3 s, since one that spans a change of owner is too low. Each node keeps those seconds itself, so they outlast a steward.

A member that owns no slot takes no calls. That keeps them from a node that has just thawed, and from one that is slow, far or full, with no state of its own.

## How clients hear

| Option | |
|---|---|
| Refresh twice a second | 8,000 clients would add 16,000 packets and jobs a second, or 4% of the peak. Not built. |
| Push the news | The client speaks RESP2, and idle clients would be woken too. Not built. |
| **Ask in the same packet as a call** | The node answers from memory, in the packet of that call's reply. A client asks after 0.5 s and 16 calls, and later if the table is long. |

150 Go clients made 8,400 calls a second on five nodes and three shared cores, and two nodes froze for 4 s. Six seconds after their return, 2,302, 3,061 and 1,549 calls a second were still forwarded with 9280c1ca, and 112, 66 and 259 with news.

The generator's workers now ask as often as all their clients would, and each heeds as many answers as one client gets. They no longer share a table.

## Weights do not replace detours

8c066413 deleted the detours, and 561c4889 put them back. Here it is against its parent, in turn, on a quiet 32-core machine. `peak` ran for 13 s on 1.5 million registers, with 1.5 to 3.5% of steal; one run of the parent had 21% and is left out.

| | Detours alone | Weights alone |
|---|---|---|
| `peak`: the survivors' cores, once settled | 3.9, 3.4 and 3.4 | 3.9 each |
| Thousands answered in the second to fourth whole seconds after the freeze | 399, 404 | 430, 435, 413 |
| Highest p99 of a class, ms | 3,080, 2,834 | 2,081, 1,016, 2,490 |
| The p99 of the seconds before the freeze | 9 to 40 | 10 to 620 |
| `rush-2`, 4 s after 2 s: p99 | 7.9, 8.8, 6.1 | 14.5, 24.7, 9.2 |
| Its second second | 14, 10, 9 | 50, 55, 49 |

Weights level the survivors, which on that machine are [over their capacity](headroom.md) even so. But they come two seconds after a load begins. By then the owner has a backlog, and a level share gives it little time to work that off.
Detours act within milliseconds. So a call now goes by the weights, and then round any node that is late, even if that node's connection is busy. Neither applies from 32 open calls on, where calls share packets.

With both, and with the other work up to 2e7f36f2, `peak` ran three times for 12 s. Before the freeze a second's p99 was 5 to 22 ms, and the nodes' cores came within 0.6 of each other. The survivors each used 3.9.
The highest p99 of a class was 1,155, 647 and 1,237 ms, so **the 10 ms are missed**. The freeze's own second answered only 267,000 to 353,000, and the survivors hardly gain on that backlog.

The generator's lag was 200 to 375 ms in those runs, so a part of that is its own. It looked through all its connections every millisecond for each frozen node, and again for each hedge that won.
It no longer does. That was found by reading, and its gain was not measured at full size.

## What the generator still shares

A worker stands for about 700 clients, and when one finds a node silent or late, all know. By arithmetic, at 450,000 a second with two of five nodes frozen:

| | The generator | 8,000 separate clients |
|---|---|---|
| Calls that go to a frozen node, wait 30 ms and are sent again | 5,400; 7,300 to 12,800 were seen | 21,000: one or two from each client to each node |
| Their share of 30 s | 0.04% | 0.16% |
| Nine in ten clients have left a node after | 30 ms | 240 ms |

A repeat costs the survivors nothing more, since the first attempt went to a frozen node. With 150 real clients on three shared cores, the freeze's second had a p99 of 79, 293 and 200 ms, against 54, 141 and 61 with the generator's own connections.
Those clients took more of the same cores, so that overstates the difference.
