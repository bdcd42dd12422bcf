# The peak on fifteen servers, and the rush on 1,000 nodes

## The questions, written before the machines were borrowed

1. **Do fifteen four-core servers carry the whole peak for ten minutes, while a zone is cut off, loses power and returns?** Nothing may fail, no key may stall for over 250 ms, and the p99 with the zone away must be within 1.5 times that before.
   [Last time](where-the-time-goes.md) 1.1 million operations failed. [Graded relief](relief.md) and [admission beside slow peers](slow-peers.md) came of that, and have run only on one machine, which has half the cores and no network.
   That takes fifteen servers and seventeen generators, and some spares to choose from.
2. **Do 1,000 nodes carry the rush through a zone's loss, and a power cut with some machines missing,** while clients go straight to owners and `status` is polled?
   On one machine [300 nodes](fleet.md#one-script-for-all-the-stories) starve at 100 operations a second. The rush once [needed 84 machines](scale.md) for its packets. I start with fewer, and add machines only if their tunnels or cores are full.

## The answers

| Aim | Seen | |
|---|---|---|
| The peak: nothing fails | None of 900 million, and none was refused | Met |
| Its p99 with the zone away is within 1.5 times that before | 1.1 times | Met |
| No key stalls for over 250 ms | 885 ms at the cut; 358 and 266 with no fault | **Missed** |
| 1,000 nodes carry the rush through a zone's loss | None failed, but calls waited for up to 3.4 s | Met, after two fixes |
| And through a power cut, with calls that give up after 10 s | 2.7 million failed. Four generators of twelve had not recovered a minute later | **Missed** |

No answer was wrong in any run. It all took 433 core-hours, of which my own mistakes wasted about 65: one load began before its cluster was founded, and three had too little time to connect and preload.

## Method

The machines are virtual, with AMD EPYC cores, and differ in speed. All runs have credentials, five replicas and three zones. The stages are those of `regrid_stage_seconds`, read once a second at each server, since `bench --where` is only for a local cluster.
The *floor* is `scripts/floor` during the run. A cut takes 0.5 s to reach 34 machines, and 1.7 s to reach 110. A power cut drops unsynced writes, and the markers are removed before the restart.

**The tunnel costs more than I had read.** Its own thread takes 0.7 of a core, but with the threads that carry its packets out of the machine it takes over two, at a higher priority than the node's.
On a machine of six cores, a node that was given four got 2.6. So the last runs of the peak have machines of eight, and the node has the four that take none of the network's interrupts.

**Steal must be screened under the real load.** Machines that lost up to 2% in a busy loop lost 25 to 50% under the peak. Of 27 servers I dropped twelve after two trials, and of 23 generators six. Three that passed lost 40 to 50% a quarter of an hour later.

## Fifteen servers

Twelve generators send lone calls as sealed datagrams, to 6 million registers. Five pipeline the rest over TLS, to 14 million, the hot ones among them.

### The trials

Each has 1.5 million a second for 75 to 95 s, of which the zone is away for about 30. The first five have 450,000 lone calls a second. Waits are the pipelined calls' p99 in the median second.

| Machines | What differs | Before; away, ms | Refusals | Failed |
|---|---|--:|--:|--:|
| Six cores | 561ce09a as it is. The node shares two cores with the network's interrupts | 51; 877 | 4.6 million | 79,084 |
| | Other cores, and no relief | 54; 203 | 2.5 million | None |
| | Those cores, and a strained node stays so while it is 80% busy | 50; 1,061 | 3.9 million | None |
| Eight cores | As it is, unscreened: one survivor lost 51%, and three more 14 to 26% | 123; 4,424 | 0.9 million | None |
| | Screened, and six connections to each node for the hottest register's generator, not two | 60; 99 | 85 | None |
| | The same with 300,000 lone calls, later, with three stolen servers. The zone is frozen three times for 5 s | 378; 114 to 578 | 0.9 million | None |

**My load had a limit of its own.** A connection has at most 4,096 commands open. With two of them, the register of 100,000 a second falls behind once a call takes about 60 ms, whatever the nodes do.
That probably made the fourth row's 4.4 s, which stood for 40 s with few refusals. It is in the first four rows, and may have been in [last time's run](where-the-time-goes.md) too.

**The network carries 30,000 lone calls a second for each server, not 60,000,** once it carries the peers' frames too. At 45,000 two survivors' tunnels were 93 and 97% busy. So the long run has 300,000.

**Relief churns when all nodes are nearly full. That is not mended.** In the first row the survivors handed 700 slots a second to each other for as long as the zone was away. They owned 900 to 2,600 each, and forwarded 12% of all calls.
Without relief the backlog of the failover had drained after 15 s, and 1.6% were forwarded. A node counts as having time to spare one second after its last queue, so it takes slots, queues, and gives a quarter away.
I tried keeping it strained while it stays 80% busy. But a full survivor was 70 to 80% busy between backlogs, and 85 to 95% in one, so hand-overs only halved. That was a throwaway switch.
Next I would keep it strained for as long as its own rest lasts. These three rows are single runs that differ in more than one way, so I changed nothing on their word. With cores to spare, relief moved next to no slot.

### The ten minutes

This is 68074a39. The zone is cut off at 186 s, loses power at 246, and is restarted at 366. Percentiles of calls are those of the median second.

| 1.5 million a second; ms | Before, 5 to 185 s | The cut, to 190 | Away, to 365 | Back, to 400 | Later, to 605 |
|---|--:|--:|--:|--:|--:|
| One bare round trip: p50; p99 | 4.4; 23 | 4.7; 22 | 4.0; 14 | 5.5; 23 | 4.7; 21 |
| **The limit** for a write: two and a sync | 11.5; 33 | 11.3; 33 | 10.9; 30 | 13.0; 36 | 11.0; 32 |
| **A lone call**: p50; p99 | 14.0; 31 | 17.4; 43 | 16.6; 34 | 17.9; 43 | 13.4; 32 |
| The worst second's p99; the longest wait | 108; 207 | 136; **885** | 96; 200 | 106; 184 | 78; 232 |
| **A pipelined call**: p50; p99 | 17.3; 34 | 22.4; 47 | 21.6; 39 | 21.1; 47 | 16.5; 31 |
| The worst second's p99; the longest wait | 145; **358** | 215; **412** | 126; 189 | 117; 195 | 106; 199 |
| *In the node, p50; p99:* unread or held back | 0.0; 0 | 0.0; 1 | 0.0; 1 | 0.0; 1 | 0.0; 0 |
| Waiting for a step | 0.3; 2 | 0.4; 2 | 0.4; 2 | 0.4; 3 | 0.4; 2 |
| A read waiting for a majority | 9.1; 26 | 11.5; 32 | 12.0; 32 | 11.3; 32 | 8.1; 20 |
| A write waiting for a majority | 11.3; 28 | 12.6; 32 | 13.0; 33 | 12.5; 32 | 10.7; 25 |
| Of that, one commit | 0.8; 6 | 0.7; 5 | 0.8; 6 | 0.8; 6 | 0.7; 5 |
| Forwarded, in place of those | 22; 59 | 25; 140 | 24; 61 | 23; 62 | 22; 62 |
| Waiting to be sent | 0.2; 2 | 0.2; 1 | 0.2; 2 | 0.2; 2 | 0.2; 1 |
| *A node's cores:* in use, of four; of those, in steps | 1.7; 0.7 | 1.6; 0.7 | 2.0; 1.0 | 2.0; 0.9 | 1.7; 0.8 |
| Stolen | 5% | 2% | 3% | 4% | 4% |
| The tunnel's thread, in cores | 0.66 | 0.54 | 0.69 | 0.67 | 0.66 |

The stages' percentiles are interpolated between powers of two. **A lone call takes 1.2 to 1.5 times the limit, and nearly all of it is the network.** A node's own queues and its disk add under 2 ms.
Survivors owned 1,620 to 1,650 slots each. The zone had all its own back 19 s after its restart, and no slot lacked a member after 34. A node took up to 2.5 GB.

**Why 250 ms is missed.** All 5,464 takeovers fell within one second. For half of it the cut was still spreading. By my reading the rest is the client's timer: it repeats a call after six times its usual wait, which is here 85 to 105 ms, and then after twice that.
So a call that meets two silent nodes has waited over 250 ms before its third attempt leaves. The freezes were to show that apart from the cut. The quietest had 334 ms for lone calls, but steal spoilt them all.
I did not trace the two waits before the cut. A shorter timer would repeat many calls on a network whose p99 is three times its median.

## A thousand nodes

Each node has one worker. A loop asks for `status` a second after each answer. Ten generators simulate 40,000 clients. Founding took 6 to 12 s, and a `status` 0.3 s, or 4 to 7 with a zone silent.

### Two faults of the datagram client

| Machines of six cores | Client | Load, a second | What happened |
|---|---|---|---|
| 48 | 613f8f5a | 300,000 lone | 13% failed, with no fault |
| | | 150,000 lone | A median of 25 ms for 4 s, and then 330. 0.8% failed |
| | A throwaway that calls only members | 135,000 lone, as one generator was late | No frames were relayed, and the machines were a quarter idle. The parts could not be merged |
| 99 | **Members first** (b5fdca6e) | 300,000 lone | Six generators had a median of 19 to 36 ms, and a seventh lagged. Three filled their own tunnels with probes, and failed nearly all |
| 93 | | 100,000 lone, and the hot 200,000 pipelined | Three generators did so at some time, and all ten after the power cut. None came back |
| 90 | **And bounded probes** (53a8ed0f) | The same | See below |

**Calls left their slots' members.** When all five seemed slow, a client tried any node. That had to open paths to the members, and keep them up. Within 2 s the median node had 70 links for its usual 8, and relayed 2,000 frames a second for 100 forwards.
So all were slow, and stayed so. The client by TCP had [the same fault](scale.md#one-lost-machine-stopped-the-cluster). No test had shown it, since among a few nodes all are linked anyway.

**One late call shut all of a client's nodes,** in case its own path had failed. Each then needed a probe before its next call. Until the first fix, calls had meanwhile gone through whichever node was open. Now they waited, and probed.
So my first fix made this worse, and I had landed it before a run with a fault showed that. Nothing bounded the probes of one client, and one that is answered after a second does not count.

To compare clients I used 600 nodes on 15 overloaded machines, and cut three generators off for 8 or 12 s. Each sent 10,000 a second.

| Client | A generator's probes a second | Seconds from the heal until the median is under 0.5 s |
|---|--:|--:|
| As it was | Not counted | 15 |
| Members first | 50,000 | 8 or 9 |
| And a budget, which replies refill | 40,000 to 50,000 | 8 to 17, with 44 to 52% stolen |
| **And any prompt reply reopens the nodes** | 6,000 | 2 to 5, with 33 and 42% stolen from two |

The first row shared its run with the second, and every third second was read. I had expected the budget to do it. But most of those probes were answered, and so paid for the next. It only bounds them in an outage.
All three rules apply among over 16 nodes, as the nodes' own rules for large clusters do. The price is that a client whose slot's members are all gone waits a second before it asks another node.

### The last run

Ninety machines have 11 or 12 nodes each. They were not screened, for want of budget, and lost 9% on average and 50 to 65% at the worst. Registers began absent. Two machines of one zone, with 22 nodes, stayed off for a minute after the power cut.

| 300,000 a second; ms | Before, 21 s | The cut, 5 s | Away, 17 s | Back, 19 s |
|---|--:|--:|--:|--:|
| The limit for a write: p50; p99 | 13; 42 | 13; 54 | 11; 38 | 11; 42 |
| Lone, in the median second | 15; 130 | 17; 651 | 15; 157 | 13; 95 |
| The longest wait | 659 | 3,047 | 1,155 | 553 |
| Pipelined, on the hot registers | 13; 38 | 17; 1,401 | 15; 42 | 13; 54 |
| The longest wait | 289 | 3,441 | 246 | 410 |
| Failed | None | None | None | None |

The median node had 8 links before the cut. Four in five lone calls took a second round trip for a node's stamp, since a client of 1,000 nodes seldom meets one twice in its first minutes.

| The power cut | Seconds after it began |
|---|--:|
| All that return are listening | 5 |
| `resume` is started | 6 |
| It ends, having freed 1,442 slots; all serve | 18 |
| Six generators of lone calls are back to normal | 11 to about 50 |
| The other four | Not within 68 |

**A call gives up after 10 s, so this cannot pass.** 198,000 pipelined calls failed, all of them due in the first 8 s. With no load the same `resume` took 4.6 s, and with the earlier clients' storm 60.
Its node, on one core, shakes hands with 1,000 others, and decodes each member's account of each slot that is down, twice, as JSON. `status` did so too, at the same node. Among 30 nodes that decoding was two thirds of its time.
Next I would pack those accounts, which needs a new call behind a finished upgrade.

**2.5 million lone calls failed, most of them at four generators whose tunnels stayed full.** Each sent 70,000 packets a second for 10,000 calls, and about a quarter of those were probes. Meanwhile the nodes were a third idle, and served the others as before.
A client may repeat 1,024 calls, and then 100 a second. That bounds a busy one, but not 4,000 slow ones that share a narrow link, and a reply that takes over 1.25 s is thrown away.
**That is not mended.** Next I would scale the budget of retries to a client's own rate of calls, and await a late reply for longer once several have come late.
