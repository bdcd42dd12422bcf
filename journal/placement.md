# Placement

## The problem

A node sends 20 heartbeats a second to every node with which it shares a slot, and must rest at under 3% of a core. With eight
such neighbours it measured 1.4% to 2.9%, depending on how busy the machine was, and a profile put nearly all of that in the
heartbeats' system calls and wake-ups. So the number of neighbours is the budget, and it must not grow with the cluster.

## Options

All three were built for 1,000 nodes and five replicas, and their layouts counted. The losers are in commit 8a2e29e
(`internal/cluster/placement/options_test.go`).

- **Rendezvous hashing:** each slot takes its five highest-scoring nodes.
- **Cells:** disjoint groups of five.
- **Ring:** each node leads a group of itself and the next four.

A slot stops when three of its five members are down, so the chance that three random machine failures stop *some* slot is the
number of machine triples that share a slot, divided by all triples.

| | Rendezvous | Ring | Cells |
|---|---|---|---|
| Neighbours of a node | 280 | 8 | 4 |
| Slots held by a node | 56 to 117 | 81 to 82 | 81 to 82 |
| 1,000 machines: fatal triples | 163,746 | 6,000 | 2,000 |
| 1,000 machines: chance | 1 in 1,000 | 1 in 28,000 | 1 in 83,000 |
| 100 machines of ten nodes: fatal triples | 102,691 | 600 | 200 |
| 100 machines of ten nodes: chance | 64% | 0.37% | 0.12% |
| Slot copies made when one node joins (the least is 82) | 80 | 138 | none: it idles until four more come |

## Against repair speed

More neighbours repair faster: a dead node's 82 slots have dozens of owners to send them under rendezvous hashing, eight on the ring,
and four in a cell, which also needs a spare. But the time for which a slot is a member short is the wait before a repair
(10 minutes) plus the copying, and the copying is short. On the ring, a dead node's 6,827 slots with about 208,000 registers were
rebuilt in 1.8 s (12 nodes on four shared cores, one run). At 1,000 nodes and 20 million registers a node holds half as many.
Even instant copying would cut the exposure by 0.3%, while rendezvous hashing raises the chance 27 times, or 170 times with ten
nodes to a machine. That would change only if a node held so much that copying took longer than the wait.

## The choice

The ring. Cells are three times safer, but need multiples of five nodes, and a hot slot's load could never leave its cell.

- Nodes are dealt onto the ring so that zones and hosts alternate. A newcomer goes in the gap where it is furthest from its own kind.
- A group passes over a node that would break the spread. A second pass hands places to nearby nodes that are in fewer groups.
- A group keeps its slots while its share is within 1/32 of the mean, so a newcomer takes a few long runs and not a sliver
  from everyone. `CLUSTER SLOTS` has one run a node after init, and 335 runs after growing from 50 to 300 nodes.
- Each of a group's four followers is next in line for a quarter of its slots, which spreads a dead owner's work.

Copies made, as a multiple of the least that gives each node the same load (`TestLittleDataMoves`):

| 5 to 6, 5 to 10, and back | 10 to 11 | 50 to 51 | 50 to 300 | 990 to 1,000 | 1,000 to 999 |
|---|---|---|---|---|---|
| 1.00 | 1.40 | 1.72 | 1.00 | 1.49 | 1.62 |

The excess is the price of bounded neighbours: the slots of a group that appears or vanishes move whole, not one copy of each.
After 200 random joins and removals among 90 nodes in three zones, no node had more than nine neighbours, and the slots held were
within 21% of the mean. Growing one zone at a time gave up to 13 neighbours.

## What failed

Because a slot can move whole, none of the members that the map wants may have it yet. Other nodes look for a slot's owner among
those members, so its requests got `CLUSTERDOWN` until its turn to move came. I had guessed that the old and the new members always
overlap, which holds up to nine nodes. The rush found it on going from ten nodes to nine: ten errors, and waits of up to 1.4 s.
An owner now tells the wanted members who it is as soon as the map changes (`TestASlotIsFoundWhileItWaitsToMove`). Two further
runs, each going from five nodes to ten and back twice at 15,000 operations a second, had no error.

Those runs do not show that p99 at most doubles during a move. All ten nodes and the generator shared four cores with other
work, and p99 went from about 10 ms to between 30 and 125 ms.

## Hot slots

Ownership, not data, moves for load. A slot passes to another member if its owner is busier than that member by 1.3 times the
slot's own rate: at 1.0 the two would only swap roles, and noise would swap them back. In the rush at 45,000 operations a second,
ten hot slots that began 3, 3, 2, 2, 0 over five nodes were two each about 4 s later, after two moves, and stayed so.

## Balancing by how busy a node is

Levelling rates had three faults. It took 2 to 7 s, in which the busiest node of a rush on two cores was over its capacity. A node that sent no pulse counted as idle, though it may have been too busy to send one.
And a slow machine kept its full share while it refused millions of commands.

Replacing rates by busy shares does not work. Much of a node's time does not grow with its load, and the share stops at 1, so the node with the lightest load looks the slowest. So rates are still levelled first, and busy shares
say where a slot may not go, and which node sheds one more (`placement.BalanceLoads`). A node that refuses over 1% of its commands counts as fully busy.

- Pulses from all busy nodes would swamp the steward of a large cluster. It asks only the nodes to which a slot might move, and one that does not answer gets nothing.
- Scanning four times a second would take a saturated driver's time just when it has none. Instead nodes scan on the same second of the wall clock, and the steward looks a quarter of a second later.
  One look then has whole, comparable pulses, and is enough if the giver is strained. Otherwise it still takes two, so that a burst moves nothing.

Without detours, on two cores, the p99 of the third second of the rush was 59, 52 and 8 ms before, and 25, 109 and 7 after; that of the fourth 36, 10 and 4, and 8, 55 and 4. That is no clear gain, and the first two seconds are as bad as they were.
Shedding a slot from a slow machine has only unit tests. Until an upgrade is finished, nodes send no loads, and only rates count.
