# Room for a move is found before it starts

## The problem

A tester, which was a model, stopped all growth twice with one ordinary step, at ed15fc2:

| Cluster | Step | Result |
|---|---|---|
| Four nodes, three replicas, 78% full | `node remove` | Every new key got `OOM` within 10 s. The removal never ended, and nothing took it back. |
| Six nodes in two zones, 57% full | The first node of a third zone, as status advised | It was assigned every slot, and filled. 88% of new keys got `OOM`. |

The layout knew nothing of sizes, and moves stopped at the same limit as clients' writes. One full member stops the growth of all its slots.

## Options

All were argued; only the last was built (7d7e520b).

| Option | Trouble |
|---|---|
| The command refuses what does not fit | Nobody runs a command for a join or a repair. |
| Members refuse moves from a lower mark on | It is a few lines. But a hopeless plan still fills its receivers to the mark, and its slots count as moving for ever. That stops later repairs, and `/readyz`, and so the restarts that would bring more memory. |
| The whole layout is adopted or not | A repair would restore nothing for want of its last percent. In a full cluster, one neighbour that gains a few slots would veto the new node that is the cure. |
| A layout by capacity | Every change of size would move slots, and a zone's only node must still hold everything. |
| **The map holds each slot with its present members, and the steward releases those that fit** | One more revision and one call to each node for every change. |

A held slot is simply in its place, so the engine, the simulator and readiness needed nothing new. A hold is an earlier layout and a set of slots, which is smaller than a list of members
for each. It also lets a cancelled removal plan from the layout before it, so that only what had left moves back.

## What fits

Owners give each slot's size, since one hash tag can hold most of the data. A receiver is charged for what is on its way, and credited only with what has gone.

| A receiver may be filled | If | Why |
|---|---|---|
| To 90% | Its whole share fits below that | The manual says to plan for 70%, so this leaves that advice slack. The last tenth is for what clients write during the moves. |
| To 90% | The slot lacks a copy | See below. |
| To the median of the slot's members | Always | A cluster that is 100% full must be able to use a new node that ends at 93%. With the fullest member as the bar, removing one small, full node would fill all others. Members that the plan is filling count as empty, or [they would lift each other](bugs/held-removal-creeps-on.md). |

**A repair that does not fit as a whole.** To rebuild nothing keeps the most room, but leaves every affected slot one fault nearer to a loss. To rebuild all that the limit takes turns a risk into a certain
refusal of writes. Copies cannot be had back and room can, so a repair goes up to the mark, first where most copies lack. A removal or a new zone has no such gain from half of its moves, and so takes no room from clients.

## Figures

| | ed15fc2 | Now |
|---|---|---|
| The removal above: fullest node; new keys refused | 100%; all | 78%; none |
| The same at 58% | Ends | Ends, at 77% |
| The new zone above: fullest node; new keys refused | 100%; 88% | 60%; none |
| A fourth node's start to its first slot, six runs | 129 to 173 ms | 206 to 263 ms |
| That join with 1,000 keys; with 500,000; three runs each | 1.5 to 1.7 s; 2.0 to 2.9 s | 1.7 to 2.2 s; 2.0 to 2.5 s |
| A removal after it | 1.2 to 1.9 s; 1.9 to 2.7 s | 1.2 to 1.9 s; 1.6 to 3.2 s |

The builds ran in turn, on three cores of a busy machine. No request's path has changed.

## Wrong guesses

- That any slot that fits should go. Empty slots always fit, so among large ones the held slots fell into 414 runs, each of which would be in `CLUSTER SLOTS`. A node now skips four of an owner's slots at most.
- That a node which has not answered could be given its slots, since nothing moves to a dead one anyway. A newcomer that is a second late would have been filled. But no owner misses a node that has no slot, so the steward itself reports it dead.

## What is left

- A release is not taken back. If clients write more than a tenth of the limit during the moves, the members' own limit is the only guard, and [the removal then waits](bugs/outgrown-removal-waits-in-silence.md).
- An empty disk that takes a node's name is refilled unasked, and so are slots that `recover` starts empty. [Its other slots wait](bugs/recover-fills-the-survivors.md).
- The steward waits 10 ms for each node between two looks, so 10 s among 1,000. That size was not run.
