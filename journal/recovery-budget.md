# One budget for recovery

## The problem

500 Go clients, at 0.4 calls a second each, filled a shared link to 30%. After a pause of the nodes of one second they [kept it full for good](bugs/probes-keep-a-shared-link-full.md).
Each kind of recovery had a limit of its own, and each limit was sized for one busy client: ten hedges a second, four examinations a second among many nodes, and none among few. A client that makes a call in 2.5 s could send hundreds of times its load.

## The rule

`routing.Recovery` counts bytes. Repeated datagrams, probes, checks of TCP and the connection that replaces a silent one all spend from it.

| Income | Why so much |
|---|---|
| Half of each call's packet: a quarter when it begins, and a quarter when it ends | Load plus repeats must fit. With a whole packet, a link at 60% could stay full. The first quarter is for a busy client in an outage, in which nothing ends |
| Twice the request, for a reply that comes before its hedge and within twice the node's best wait plus 30 ms | Such a link has room, and what it loses is worth repeating. It doubles each round trip, so a pile of calls leaves a dead node quickly |
| Its own size, for a repeat that brings its call's first answer | It has taken the place of a lost packet, so it has added no load. On a link that only queues, the first attempt's answer comes first, and the repeat earns nothing |
| 250 bytes a second, only toward a debt | One waiting call must find the nodes again. A debt is two seconds at most |

A handshake is larger than any debt, so one that has not been saved up goes only once in the time that the floor needs for it: 12 s with TLS, and 1.6 s without. Until then the silent connection stays open, and a node that was only paused answers on it.
A reply that has met no queue ends that wait, and a greeting that never ends has [a turn of its own](bugs/dead-connections-are-kept-past-the-deadline.md).

What stays outside:

- A repeat that a sealed reply or a bounce has asked for, and the probes that follow a new ticket or table.
- The ten probes of a verdict. They follow only a prompt check of TCP.
- Hedges over TCP, and retries after a refusal. They keep their buckets in `routing.Budget`, which the other languages share by the specification.
- Dials that fail before they connect.

## The verdict

A lost probe says "blocked" only beside a prompt check of TCP. That keeps the half second where UDP is really blocked, which a tester's experiment with a flat 10 s had given up.
A slow check says only that the path is slow or full. There the client waits for 10 s and six probes with no timely datagram from any node.

## What was tried

The tester's scene, one run each, on four cores of a shared machine. "Back" is when the median wait was as before.

| Clients | Pause | Back after | Failed calls |
|---|--:|--:|--:|
| Release 8, as the tester measured | 1 s | Never | Two in three |
| Savings of 4 KiB that time refills, and a check of TCP for each node | 1 s | 11 s | 24 |
| **2 KiB that only calls and replies refill, and one check at a time** | 1 s | 7 s | 0 |
| The same | 8 s | 7 s | 632, at their deadline of 10 s |
| As landed | 1 s | 7 s | 0 |
| As landed, 200 clients of 18 nodes | 1 s | 4 s | 0 |
| As landed | 30 s | 11 s | The last 11 s after the thaw |
| TCP with TLS, with no budget for connections | 5 s | Not in 35 s; 11,300 sockets | 1,394 |
| Connections paid like packets, so one in 2 s | 5 s | Not in 35 s; 5,900 sockets | 308 |
| **Paid in whole** | 5 s | 9 s, and a second wave until 22 s | 96 |

I had expected the floor to be harmless. But a client with a call in 2.5 s saved up two hedges between its calls, and spent them beside a packet that was only queued.
The second wave over TCP is probably the connections that were first needed then. I did not look.

## The cost

Old and new clients ran side by side on one cluster of five nodes, two busy ones and 40 quiet ones of each.

| Longest wait, ms | Release 8 | Now |
|---|---|---|
| Busy, at ten freezes | 8 20 23 26 27 33 42 45 94 108 | 6 16 17 20 29 36 37 43 107 112 |
| Quiet | 14 15 15 16 17 19 19 23 41 67 | 13 14 14 18 22 22 28 33 38 93 |

In two earlier pairs of runs, each on a cluster of its own, the new clients' waits were mostly 15 to 30 ms longer, and once 160. I take that for the clusters' difference, since it went when they shared one.

- After a pause of all nodes for 6 s, with one dead, the last quiet client was back after 1.8 s, and not 0.7. It was 3.9 s until an absent node's answer earned a probe.
- On a path that is slow and blocks UDP, the fallback takes 11 to 19 s. By the old rules it took 3 to 10.
- A quiet client with TLS whose connections all die in silence replaces one after 3 s. The others follow when that answers promptly, and otherwise 12 s apart.
- Where all advertised addresses go silent, a quiet client needs some seconds more to try the configured ones. It now does so once most of a slot's members are absent, and not all.

## What a tester found

A model tried to break this and the fix for slow uploads, and found three regressions: [a burst that starved](bugs/burst-starves-after-a-blip.md), [a large write that waited for a frozen node](bugs/large-write-waits-for-a-frozen-node.md), and [dead connections that were kept](bugs/dead-connections-are-kept-past-the-deadline.md).
It also measured a cost. Beside two frozen nodes of five, after a blip of 1 s or a pause of 2 s, quiet clients waited up to 6.5 s, against release 8's 1.5 to 2.6.
That is open, with `test/known/bugs/quiet-client-is-late-beside-frozen-nodes.sh`. There the slowest of 200 clients waited 5.9 to 6.6 s through a pause of 2 s, and release 8's 3.0 to 3.2. Probably the few repeats that the floor allows go to the frozen nodes. I did not trace it.

After the three fixes the first scene was back after 7 s with no failed call, and the full uplink after 2 s. Over TCP with a pause of 5 s, it was back after 9 s, with 21 failed calls and no second wave. Each ran once.
