# Scale

The results and the machines are in [docs/scale.md](../docs/scale.md). Each number here is one run. [saturation.md](saturation.md) and
[fan-in.md](fan-in.md) have the nodes' half of the story, and this page the clients'.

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

## Open

- **An overloaded owner wastes its work on forwards that are too old.** With one register through 1,000 nodes it ran 141,000 writes a second, of
  which 11,000 were answered in time. Profiles of two runs that held were flat, with receipts the largest part: each write that queues
  needs a new lane, and one owner had 457,000. Next: refuse forwards by their age, before they are run.
- **p99 at ten times the rush.** On 33 machines it was 11 ms at 200,000 a second, 24 at 1.4 million and 43 at 2.8. More machines do not
  bring it down here, because each generator's packets grow with the number of nodes. Next: a network that is not tunnelled.
- **Stalls of 200 to 400 ms** hit single nodes on full machines, with no fault. I did not find out whether the machine or the node causes them.
