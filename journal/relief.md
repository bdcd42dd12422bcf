# Relief, a part at a time

## The problem

On [fifteen servers](where-the-time-goes.md) a node whose host stole a third of its CPUs refused calls, and then [benched itself](machines.md#one-slow-machine). Its neighbours got a quarter more, and the fullest benched themselves in turn.

One machine shows it too. Four nodes of one core have three replicas, and take pipelined writes. One of them is stopped and continued every few milliseconds, for 12 s. At 450,000 a second it benched itself, and two neighbours then had 6,000 slots for their 4,096.
They were over their capacity until its term ended, **11 s after it was sound again**, with a p99 of 0.2 to 0.8 s.

## The options

| Who decides | |
|---|---|
| The steward gives each node a weight in the map. Argued | Routes would follow at once. But a revision takes a second, and six laps in a large cluster, and steal comes in spells of seconds |
| The agent asks its group for their loads, as before, and gives a part. Argued | It goes by busy time, which says little: a node of one core is 70% busy at half of its capacity, and 90% at two thirds. Nor does the simulator run the agent |
| A node says which sixteenths of its slots it declines, so that elections heed that too. Argued | Frames have two bits left |
| **Each node judges itself, and two flags tell the others** | *Strained*: give me nothing of yours. *Sated*: give me nothing of mine back yet |

The signal is that requests queue while the cores are 80% busy. It comes a second before any refusal. After half a second of that a node deals a quarter of its slots to their other members, and again each second. What would go to a strained one stays, and so does a slot with over an eighth of its work.
After a rest of 2 s it takes an eighth back each second. The rest doubles at each relapse, up to 32 s.
It replaces `Load.Weak`, the agent's loop that asked for loads, and the engine's `StandAside`. The cases that those had been taught, a flood on one key and a flood through one node, are now one test: a part must carry an eighth of the node's work.

**Complaints still bench a node at once.** A node that loses packets, or stalls for 75 ms, delays each request however few slots it has. Its slots now come back as calmly as a relieved node's, and its neighbours no longer follow it.

## What went wrong on the way

| Version | What happened | Change |
|---|---|---|
| An eighth of the slots in each 250 ms | With three sound nodes near their capacity, those swung between 2,400 and 7,800 slots. A node went on giving while its backlog drained, and a taker's load showed only once clients had followed | A quarter each second. A node that has gained an eighth counts as strained for a second |
| The limit on returns ended when the node had as many slots as at its start | After a relapse that was already too many, so the rests never grew. In the simulator requests queued for a third of the time | It ends when no slot has come for 4 s, though there was room. The rests are remembered apart from it |
| That was 1 s | Stand-ins that waited for other reasons then sent 1,250 slots in a second | |
| Each change of *strained* woke the links | A large cluster at rest sent more heartbeats | It rides on the next frame |

## Figures

The host's speed changed by a third between runs, so these are single runs that show what the nodes do, and are no ranking.

| The slow node runs for | A second | | Fewest slots, of 4,096 | Most at another | Whole run's p99, ms | Seconds until it has all again, once sound |
|---|--:|---|--:|--:|--:|--:|
| 3 ms in 8 | 420,000 | Now | 1,837 | 5,248 | 48 | 5 |
| 2 ms in 8 | 340,000 | Before | 0 | 6,144 | 770 | Over 9 |
| | | Now | 1,296 | 5,504 | 500 | 1 |

**The price is a slower first relief for a node that is far too slow.** In the last two rows it refused calls for 3 s before, and for 4 s now, since it had to give up two thirds.

In the simulator a node at three quarters of the needed speed has a queue for 3 s, keeps 216 slots of 512, and no other node has a queue. It gives more than the quarter that would do, since it cannot tell a backlog that drains from one that stands.

## Left

- On [fifteen servers](fleet-on-machines.md#the-trials) that were all nearly full, slots went round and round.
- Slots go by their numbers, and not by their load, but for the hottest.
- Until an upgrade is finished no node is relieved, since one of release 7 would hand the slots straight back.
