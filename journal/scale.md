# Scale

The results of release 8df9e75, and their machines, are in [figures-8df9e75.md](figures-8df9e75.md). Each number here is one run. [saturation.md](saturation.md) and
[fan-in.md](fan-in.md) have the nodes' half of the first runs, on up to 100 machines. This page has the later fleet, then the clients' half, and last the first runs' figures.

## A lost zone swamped the steward and the seeds

With 1,818 nodes on 909 one-core machines, a zone was lost during the rush. About 110 operations a second then failed for as long as it was away,
which is the traffic of some 20 slots. `status` named slots 2, 4 and 8 among those with no owner, and slow commits on two nodes. Both were at the
start of the ring, where the steward's candidates are, and both were `--join` addresses. With a zone away a slot has three or four members, so one stalled
machine can be the loss of its majority. The code showed three calls whose total rate grows with the cluster. I did not count them on the machines.

| Call | In that outage | Since 5a16da7 |
|---|---|---|
| A node that stands in for an owner tells the steward | Up to 1,200 nodes, each second | Once a *lap* of 10 ms for each node, at a random phase. The steward keeps it for two laps. |
| A node whose successor is dead gossips with all seeds | 606 nodes, every 3 s | About 50 nodes draw that right each time. Any other asks them only if nobody else answers. |
| A node that is asked for routes asks the steward | Twice a second for each such node | Once a lap |

| A zone is lost | Failed | Longest wait |
|---|---|---|
| f1791c5 | 3,878 | over 10 s |
| All three changes | none | 1.3 s |

They were measured together. The first run also polled `status`, though only from 18 s after its failures began. The price is that routes in a large cluster
are up to two laps old, which costs a hop. Clusters of up to 50 nodes behave as before. Reports of hot slots and distances are not delayed, because the steward compares those of
one second. Passing reports up a tree would keep routes fresh, but needs a second structure to repair in the very outage that it serves; I did not build it.

## The hot registers did not recover from a power cut under load

All machines lost power while the rush went on, and 99% returned over 20 s. For the remaining 90 s the hot generator got about 35,000 answers a second of 200,000,
and the others lost 5 to 18% of their operations to `CLUSTERDOWN`. 3.6% of the registers could not be read back, which is about the share of the slots that
the members of ten hot slots hold. The fullest machines were at 100% and neighbours on the ring. Two minutes after the load had ended no slot waited for anyone.

My first guess was that a tenth of the machines had not been started; all but the nine answered `PING`. The likely cause is the backlog: the generator keeps each operation
for 10 s, so 2 million were waiting for ten slots, and it ran 11 to 30 s behind itself. Its retries and hedges go to all members, which on one core then miss
heartbeats. I have no profile of it. At a tenth of the load, with the change above, the same cut was over in 9 s.

## Measuring a fleet

- **One generator for the hot registers, and twenty for the rest** gives the rush exactly ten hot registers with every check on. `--shared` would turn some off.
- **A power cut takes seconds to reach 900 machines**, so the victims froze themselves at an agreed time first. Their kernels still acknowledge packets until the cut.
- **`status` disturbs what it measures**, so recovery was timed from the generators' answers.

## Ten times the rush on 20 machines

| Nodes a machine | Offered a second | Seconds | p50, p99 in ms | Failed |
|---|---|---|---|---|
| 1 | 1 million | 8 | 23 to 28, 98 to 140 | |
| 1 | 2 and 3 million | 8 | Waits of seconds | Some, all at three machines with 58 to 161% of a core stolen |
| 2, with those three replaced | 1 million | 8 | 20 to 31, 79 to 163 | |
| 2 | 3 million | 8 | 36 to 66, 240 to 7,600 | 0.02% |
| 2 | 3 million | 150 | 74 to 4,750, over 10,000 | 9% |
| 2 | 1.5 million | 150 | 25 to 50, 138 to 383 | None |

A profile of one node at 150,000 a second had 44% in the engine's steps, 30% in system calls, 17% in the front and 7% in commits. In the long run at
3 million a node grew to 1.3 GB, against 0.45 at half the rate. That was probably receipts for the lanes of the generators' backlog.

## Open in the fleet

- **The backlog above.** Next: profile a hot slot's members under it on one core each.
- **A zone's loss costs 1.3 s, against a target of 500 ms.** Waits as long occur with no fault, so these machines cannot show the protocol's share.
- **`init` took over 40 s.** After 80 s, four nodes still gave no report in time. The network delays the first packet between two machines, by seconds if many start at once; I did not separate that from our part.
- **`status` has one node call 1,817 others**, which takes its core for seconds and costs it its slots.
- **Seven packets an operation.** A busy node sends each neighbour a frame every 10 ms, which would be 1,600 of a machine's 2,100 a second.

## One lost machine stopped the cluster

With 340 nodes on 34 machines at 50,000 operations a second, one machine was cut off. Within a second the cluster answered a tenth of
its load, and it stayed so until the load ended. Without any fault, 1,020 nodes did the same at 40,000 a second. Counters gave the order:

1. A node was silent for 250 ms, and the generator sent its operations to the other nodes in turn.
2. Each of those had to find the owner, and dialled the slot's members. Links went from 8 a node to 325, and frames from 730 a second to 3,800.
3. The network was full, so more nodes were silent. Each operation was tried every 10 ms for 10 s: 10 million attempts for 1 million operations.
4. Healthy owners were replaced. This came last.

An earlier fix (c6c3928) had cut the heartbeats that one forward buys from a second's worth to the time that it is out. That was enough
for one machine of 18 with 180 nodes, and I took the rest for a matter of failure detection. It was mostly the client's doing.

| Change (c043fb1) | Why |
|---|---|
| A retry goes to a member of the slot | Members have links to each other, and one of them is the next owner. |
| Members in another zone come first | A member that failed with the owner would cost a second silence. |
| If all members are silent, the generator waits | Silence may be load, which another node would add to. |
| Pauses grow to 500 ms, and repeated retries are paid for by successes | In an open loop operations pile up, so pauses alone still let 10 s of them retry twice a second. |
| A node that was slow gets twice that long, for 3 s | Moving a slow node's work doubles it. A node that was fast still gets 200 ms. |
| `TRYAGAIN` is retried at the same node | Another would forward it to the same owner. |

They were measured together, so I cannot say what each is worth. The nodes had relays and pacing in the last two columns.

| | Old nodes, old client | New nodes, old client | Both new |
|---|---|---|---|
| The rush on about 1,000 nodes | stopped at 40,000 a second (34 machines) | stopped at 100,000 (59) | held 300,000 (84) |
| One register through them at 200,000 a second | none answered | none answered | all answered (59) |
| 20 machines offered 1.1 to 1.2 million spread writes | 404,000 answered | not run | 1,040,000 answered |

With both new, 590 nodes on 59 machines lost a zone at 100,000 a second, and the number of links did not grow. Failover at five nodes did not get
slower: the longest wait after `kill -9` was 81, 94 and 103 ms, against 99, 118 and 122 with the old generator on the same machines.

A zone's loss on 84 full machines then still had four bad seconds, with waits of 2.7 s and 25,000 `CLUSTERDOWN`: with three members left
of five, one false suspicion is the loss of the majority. Nodes now bear with that last member (1dfa84c), and the next run had none.

## Telling clients the members

| Option | Verdict |
|---|---|
| List them as replicas in `CLUSTER SLOTS` | Stock clients would take them for nodes to read from, and the reply would be five times as long. |
| Guess them from neighbouring ranges | True only until the first node joins. |
| **`CLUSTER ROUTES`**, which names each node once | It carries zones too. A client quotes a hash of what it has, so a refresh that finds nothing new is one small packet. |

## The Go client in a large cluster

It keeps to 16 connections, so with 1,000 nodes it is seldom connected to a member, and its retries go to another of its 16. Dialling
members in a failover would be a storm of TLS handshakes. But it used to pick all 16 at random, so that its hottest keys were forwarded
like any other. Up to half are now the owners that it calls most. An owner must get 200 calls a second, so a register at 200,000 a
second draws at most 1,000 such connections, however many clients there are.

Eleven clients made 100,000 calls a second on 1,000 nodes, each with two thirds on ten keys of its own. Then a zone froze:

| | p50 before, in ms | p99 before | Longest wait | Forwards a second, each node |
|---|---|---|---|---|
| The old client | 46 | 133 | 6.8 s | 201 |
| c043fb1 | 48 | 148 | 3.0 s | 87 |

I had expected the median to fall, since half of the calls now went straight to their owners. The likely cause is that those owners also
served as forwarders, and replies come in order. They no longer do, which has not been measured.

## The generator's own faults

- **A flat-out preload** stopped 1,000 nodes. It now backs off when waits grow. With the old retries that was not enough.
- **One connection for the hot register** gave waits of a second, which I first blamed on the owner. A connection has at most 4,096
  commands in flight. Eight gave a median of 74 ms, and the rest was the owner's other load: alone it had a p99 of 11 ms.
- **A closed loop** showed 70% of linear on 20 machines, because its callers pile up at whichever node is slowest. The open loop showed 102%.
- **Scraping `/metrics`** from 30 nodes a machine every 2 s seems to have doubled their CPU. Later runs scraped only at each end.

## Left open by the runs on 100 machines

- **An overloaded owner wastes its work on forwards that are too old.** With one register through 1,000 nodes it ran 141,000 writes a second, of
  which 11,000 were answered in time. Profiles of two runs that held were flat, with receipts the largest part: each write that queues
  needs a new lane, and one owner had 457,000. Next: refuse forwards by their age, before they are run.
- **p99 at ten times the rush.** On 33 machines it was 11 ms at 200,000 a second, 24 at 1.4 million and 43 at 2.8. More machines do not
  bring it down here, because each generator's packets grow with the number of nodes. Next: a network that is not tunnelled.
- **Stalls of 200 to 400 ms** hit single nodes on full machines, with no fault. I did not find out whether the machine or the node causes them.

## The figures of the runs on 100 machines

These are from earlier builds, on up to 100 machines of three cores for nodes, and ten or eleven for load.

### How they were measured

The machines stood in three zones, without TLS or added delay. Each load machine ran one `regrid bench` on keys of its own, in an open
loop, with one pipelined connection to each node. Waits include `--gather`, which was 1 to 4 ms. "71 to 97" gives the p99 of the
median generator and of the worst. Each figure is one run of 4 to 20 s unless stated. Of 1.4 billion answers checked, none was wrong.

There were two sets of machines. Set A ran c043fb1 or a build shortly before it, and set B 36f2c64. B was slower with either build, and
single machines differed too. The network was a tunnel in software, which uses the machines' own cores and is full at 25,000 to
45,000 packets a second, in and out together. Packets were the limit in most runs.

| The floor, on idle machines | Set | p50, p99 in ms |
|---|---|---|
| A TCP round trip | A | 1.1, 3.4 |
| | B | 2.0, 4.9 |
| A write, which is two round trips and a sync, with 1,000 nodes | A | 4.0, 9.1 to 9.7 |

### A thousand nodes

| | 50 nodes, 5 machines, A | 1,000 nodes, 100 machines, A | The same, B |
|---|---|---|---|
| From starting the processes to a healthy `status` | 2.4 s | 3.2 s | 3.2 to 3.9 s |
| One `status` | under 0.1 s | 0.1 to 0.3 s | 0.1 to 0.2 s |
| CPU of a node at rest, in % of a core: mean, worst | 1.7, 2.0 | 1.7, 3.5 | 1.8, 3.7 |
| A machine's packets a second, for each node | 310 | 360 | 370 to 450 |
| Links to peers | 8 | 8 | 8 |
| Resident memory in MB: mean, worst | 39, 50 | 36, 165 | 37, 55 |
| The rush: p50, p99 in ms | | 14, 71 to 97 | 25, 113 to 147 |

A was measured at once, and B after 35 s. The 165 MB were those of a node that had just answered `init` and `status` for all the others.
Since that build, an idle node gives memory back.

The rush was 300,000 operations a second on 2 million registers. None failed, and the longest wait was 0.9 s. The machines were then
nearly full, and three to nine slots a second were taken over from a node that had stalled. At 50,000 a second p99 was 15 to 35 ms in most seconds.

### Spread writes

| Machines of set A, with one node each | 5 | 20 | 80 |
|---|---|---|---|
| p99 in ms at 30,000 writes a second for each machine | 24 to 25 | 32 to 34 | 36 to 42 |
| At 40,000 | 56 to 58 | 207 to 223 | 85 to 184 |
| Answered a second when offered 50,000 for each | 234,000 | 959,000 | 3,710,000 |
| Share of linear | | 102% | 99% |

The last runs were overloaded, with waits of seconds. Offered 60,000 for each, 5 machines answered 219,000 and 20 answered 1,040,000.

### Ten times the rush

This is 2.8 million operations a second on 20 million registers, two thirds of them on 90 or 100 hot counters, and 200,000 more on one register.

| Machines, with one node each | Seconds | p50, p99 in ms | The one register |
|---|---|---|---|
| 45, A | 20 | 13, 41 to 91 | 13, 55 |
| 59, A | 8 | 17, 34 to 63 | 7, 22 |
| 60, B | 10 | 20, 71 to 946 | 45, 819 |
| 60, B | 140, which outlasts the retry window | 20, 55 to 322 | 40, 1,155 |
| 100, B | 10 | 28, 138 to 1,270 | 13, 45 |

The load was held, but **p99 was never within 10 ms of the floor**. The generators' tunnels were full, and the one register's owner also
carried its share of the rest. In a further run on 60 machines of set B, with the older build, that owner kept up with only 157,000 a second.

### One register through all nodes

The clients did not route, so each of 1,000 nodes forwarded its share to the owner. The generators shared the register (`--shared`).

| Adds a second | Without relays or pacing (2102099), A | With them, A: p50, p99 in ms | B |
|---|---|---|---|
| 10,000 | 6,000 answered | 7, 17 to 18 | 21, 37 to 40 |
| 50,000 | 3,400 answered | 11, 22 to 26 | 36, 75 to 78 |
| 200,000 | 1,600 answered | 27, 75 to 80 | 44, 204 to 223; then 69, 664 to 696; **once, 11,000 answered** |
| The owner's links | 1,007 | 67 | 68 |

The older build ran 1,008 nodes on 84 machines, where the newer had a p99 of 27, 61 and 800 ms.

In the run that collapsed, the owner shared a full machine with nine other nodes, and ran the writes after their forwarders had answered
`UNKNOWN`. This build had no [bound on a batch's work](timers-8df9e75.md), and the run has not been repeated with one. Sent straight to an owner with a machine of its own,
200,000 a second had a p99 of 14 ms and 300,000 of 20, and of 450,000 it answered 420,000 (set B).

### Losing a machine or a zone

1,000 nodes ran the rush on 100 machines. *Affected* registers are those that the victims owned (`--apart`). No operation failed.
For a power loss the victims were cut off first, so that it was silent. That took up to half a second to reach every machine, so zones were
also frozen, which happens at one instant.

| Operations a second | Lost | Set | Affected: longest wait | The rest: worst second's p99, before and after |
|---|---|---|---|---|
| 300,000 | One machine's power, 10 nodes | A | 379 ms | 367, 373 ms |
| | | B | 512 ms | 295, 98 ms |
| | One zone's power, 330 nodes | A | 737 ms | 367, 369 ms |
| | One zone, frozen | B | 979 ms | 393, 672 ms |
| 50,000 | One zone's power | A | 508 ms | 117, 334 ms |
| | One zone, frozen | B | 442 ms | 121, 80 ms |

So **the target of 500 ms is missed on full machines**, and only about met on others. On full ones, waits of 600 ms also occurred with no fault.
In the first and third rows some generators were still preloading. After those two, the cluster was healthy within 20 s of the victims' return.

The [Go client](../docs/clients.md) keeps to 16 connections, so in this cluster most of its calls are forwarded, and wait behind each other. With
eleven of them on set B, a frozen zone cost up to 1.3 s at 20,000 calls a second, and 3.0 s at 100,000. No call failed.

### Growing and shrinking

Five machines of set B became ten, and then five again, during the rush on 2 million registers. No attempt failed, and each direction took
25 to 28 s. The table gives the median and the worst of each second's p99, in ms, at the worst of three generators.

| Operations a second | Before (8 s) | Growing | Shrinking | After |
|---|---|---|---|---|
| 100,000 | 10, 19 | 18, 30 | 17, 27 | 11, 15 |
| 300,000 | 29, 47 | 25, 63 | 32, 70 | 23, 169 |

So p99 stayed within double. It did not on set A, where the generators did not connect to the new nodes: from 12 to 18 ms before, it was 40 to
90 in most seconds of the shrinking, and 418 in one of the growing. [moves.md](moves.md) has misses on one machine too.

### Sizing then

These rules come from the runs above, with five replicas and one node on each three-core machine.

| Load | Plan for each machine | Its limit | Example |
|---|---|---|---|
| Writes spread over many registers | 30,000 a second | 45,000 | 1 million a second: 34 machines |
| A mix like the rush | 50,000 a second | above 85,000 | 300,000 a second: 6 machines; 3 million: 60 |
| One register | 200,000 a second, on an owner with little else to do | 420,000 | More machines do not help |

## A thousand nodes again

After 8df9e75 the rush ran on 250 machines with four nodes each. The network is a tunnel with a round trip of 2 ms, which carries 25,000 to 45,000 packets a second.

| At peak | Result | Aim |
|---|---|---|
| A machine freezes: longest wait | 0.6 to 1.0 s | 300 ms |
| A zone freezes: longest wait | 1.2 to 1.8 s | 500 ms |
| No fault: the worst seconds' longest wait | up to 1.4 s | |
| All lose power | The full rate 3 s after the last start, in both of two runs | |

**Both aims were missed**, and seconds with no fault were about as bad, because each revision of the map stalled all nodes. The runs showed two more ways in which many nodes load each other.

| Fault | How it showed | Now |
|---|---|---|
| A link stayed brisk for 200 ms after any message. In a large cluster most links have a message now and then. | A node sent 840 frames a second for 42 commands, and the machines were full of them. | There a link is brisk only while its messages alone are about as frequent as the heartbeats (b6c797b). |
| Every node fetches, parses and stores each new map. | That held requests up for a second, which made nodes look strained, which brought the next map. | Revisions for load are several laps apart (589aa43). |

Each has a test. Neither gain was timed by itself on the machines.

## Ten times the rush, again

One run of 150 s at 3 million operations a second, on 20 machines of four cores with **one** node each, and ten generators with 2 million registers each. The build was from before clusters
sharded themselves. The network is a tunnel with a round trip of 2 ms, and a server carried about 60,000 TCP segments a second.

**29% of the operations failed**, from 15 to 59% by generator, nearly all by timing out after refusals. No answer was wrong among 352 million. The servers were 20 to 42% idle, with 1% of steal or less
on four that were looked at, but 35% on another. Release 8df9e75 lost 9% there with two nodes on each machine, so this layout is worse, probably because one engine is the limit. That was not confirmed, and neither two nodes a machine nor shards were timed.

The 20 million registers loaded in about 20 s for that run. In the next attempt six generators each gave up on 11 to 84 registers, after 10 s of `TRYAGAIN`. So loading at that size is not yet reliable.

## Ten times the rush, with shards

The same layout after `regrid shard`, with generators of three cores. The round trip was 3 ms, and an idle write had a p50 of 5.7 ms and a p99 of 7.6. Each row is one run of 150 s, which is 450 million operations.
No answer was wrong. Ranges are over the ten generators.

| | Failed | p50, ms | p99, ms | p99 of the median second |
|---|--:|--:|--:|--:|
| One connection to each node, `--gather 2ms` | 0.023% | 28 to 47 | 181 to 4,784 | 133 to 1,122 |
| **Two connections, `--gather 4ms`, and the two changes below** | **none** | 27 to 33 | 137 to 922 | 94 to 143 |
| And three workers a node, which are not pinned | 0.14% | 26 to 31 | 57 to 127, and one over 10 s | 53 to 66 |
| Half the rate, for 10 s, without a preload | none | 20 to 28 | 42 to 58 | |

**The load is held, and the aim of a p99 within 10 ms of an idle write's is missed.** It is missed at half the rate too. A server's process takes 1.2 to 1.8 cores, the tunnel and the kernel about 1.4, and the host up to 0.55.
In the third run nearly all refusals came from two machines, in two spells. Three workers also had a lower p99 in two short pairs of runs, so pinning four beside the tunnel's threads probably costs that. The default was not changed.

A server had about 10,000 packets a second each way for 157,000 operations, which is **0.13 packets an operation**. Frames to peers are under half of what it sends. Nothing was done to cut them: half the rate had as many, since pacing and `--gather` set their number.

| Change | Why | By itself |
|---|---|---|
| The generator finishes a turn before it waits (ba68070) | A turn started 1,024 operations and read for 0.5 ms at most. So `--gather 5ms` capped it at 200,000 a second, and replies lay unread. | Its lag's p99 went from 12 to 57 ms to 11 to 19. |
| A refusing node's hot slots weigh up to twice their rate (c07542e) | It runs no more than others do, so with nine hot slots it looked level with those that had five. | Three pairs of 25 s: 268,000, no and 4.9 million refusals before, with 450,000 failures in the last. After: none, 150,000 and 88,000, with no failure. |
| A preload times out from its last answer (75e493b) | Its callers pile up at the slowest node, which refuses a few of them for over 10 s. | Not run without. The 20 million registers loaded in all four attempts, once with a second pass. |

The steward still moved a few of the 100 equal slots every five seconds, and a slot that has moved stays for longer each time. I suspect that this kept the two machines overloaded, and did not test it.

One tuning run reported 623,000 wrong answers. My script had emptied and restarted the servers while four late generators were reading back. Only those four reported any, and the examples were absent registers.

### Five to ten and back

The rush at 280,000 a second on those machines, with p99 in ms of a typical second and of the worst. The two builds ran side by side, and then changed machines.

| Build | Machines | Before | Growing | Shrinking | Longest wait |
|---|---|--:|--:|--:|--:|
| 628a130 | A | 14 | 26, 39 | 27, 40 | 105 |
| c07542e | A | 16 | 25, 36 | 28, 75 | 127 |
| 628a130 | B | 21 | 35, 77 | 36, 106 | 164 |
| c07542e | B | over 100 | 95, 307 | 70, 212 | 3,113 |

In the last, the waits came before any move, and just after one of B's machines had been the one that refused above. **The aim of 1.5 times is missed, at 1.6 to 1.9**, and shorter takeovers did not help. The seconds with ten nodes, just before the
removals, had 26 to 37 ms. So much of it may be the packets of ten nodes, and not the moves.

## A thousand nodes, a third time

250 one-core machines ran four nodes each, with one generator for the ten hot registers and twelve for the rest, without a preload. These machines were full: 1 to 29% idle, with 4 to 27% stolen.
Four runs of 58 s checked 72 million answers, and none was wrong.

| The registers that are not hot | Longest wait | Aim |
|---|---|---|
| No fault and no revision | 0.4 to 1.1 s in most seconds, at a p99 of 140 to 200 ms | |
| One machine freezes, eight times | 0.5 to 1.2 s, which is not to be told from that | 300 ms |
| A zone freezes | 1.6, 1.7, 2.2 and 1.7 s | 500 ms |

**Both aims are still missed, and these machines cannot show the protocol's share.** Nor could they carry the hot registers: a quarter of a full core does not run 20,000 operations a second, so those waited for seconds.
In two of the runs 107,000 and 194,000 of them timed out. [cluster-map.md](cluster-map.md#revisions-for-load) has what a revision costs.
