# Standing watches

## The problem

A node [watched](watches.md) a key by a read that its owner held for 0.5 s. So an idle key was two reads a second, from each node that watched it. The reads were also always in flight: the router walked their slots at every tick,
the owner walked the reads every 10 ms, and in a failover they [made every slot wanted](bugs/idle-watches-break-a-failover.md).

A longer hold alone would not do. The end of each read is how a node learns that its owner still has a majority, and a forward that arrives late is dropped in silence.

## Options

| Option | |
|---|---|
| One read for each slot and node, which names all its keys | Not built. 20,000 keys lie in 11,500 slots, so it saves under half. |
| The owner sends each node one message for all its slots | Not built. It is a new message that spans shards, and it says nothing that the link's heartbeats and the owner's silence do not. |
| **The owner answers twice, and keeps quiet in between** | No message is new, only a kind of request. |

## How it works

| Step | Why |
|---|---|
| A watch stands only after an ordinary one has brought no news | A busy key pays for no first answer. |
| The owner's first answer is empty, and passes a barrier as a read's does | The request has its usual deadline until then, so a lost one is noticed. |
| The forwarder parks it, outside the slot's queue | It holds up no change of owner, and needs no fine tick. |
| The owner sets one barrier for the slot every 0.5 s, whoever watches | A deposed owner finds that out. If a barrier takes 0.8 s, it refuses the watches. |
| On any doubt the watch ends as a plain read: a refusal, a new epoch, a new link, silence, or after one to two minutes | Every answer is still that of a linearizable read. A mistake here can make news late, and never wrong. |
| A write that changes no version turns it into an ordinary watch | A key that came and went within one step is still reported with its new stamp. |
| A node's next watch on the key ends its standing one | So a node can let a key go at once, and an owner holds one for each node. |

A value that can expire is still looked at twice a second, by the owner alone, since what is known of its age can change without a write.

## Figures

Five nodes on three shared cores, of which four watch the same 20,000 absent keys. One run each, but for the last row.

| | Cores, all nodes together | 300 writes at a kill |
|---|---|---|
| No watches | 0.17 | 0.04 s |
| 9280c1ca | 2.61 | 0.56 s |
| Standing | 0.77, 0.57 | 0.06, 0.06 s |

In a profile of one node, the barriers took 0.8% of a core, and the looks at parked slots 1%. Most of the rest is waking up, which is the same for one slot's confirms at every tick as for thousands.

## What went wrong

The simulator delivered a forward twice (seed 1060). The owner then sent its empty answer twice, and the forwarder took the second for the register's.

**A wrong guess** was that the barrier is what frees the watchers of an owner that is cut off from its members. That story passed without it, since such an owner steps down at their silence.
The barrier stays, so that watchers depend on the same proof as reads, and not on what else may tell an owner of its end.
