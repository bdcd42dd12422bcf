# Hot slots through a failure

## The problem

The failover itself had become short, yet the rush's p99 over a whole run with a kill or a freeze was no better than in `v0.1.0`. At d057db5,
seconds long after the failover had a p99 of 50 to 380 ms, often for four in a row. They began about 3 s after the node came back.

A script sampled each node's operations and the CPU time of each thread, twice a second. In the quieter runs, the bad seconds had one node at
100,000 to 107,000 operations a second with both client loops at 95 to 99%, while two others had 39,000. It owned four of the ten hot registers.
With three, at 85,000, a node of four cores keeps up.

| How it got four | How often |
|---|---|
| The returning node owned nothing, so the balancer gave it two hot slots. Then its own two came back. A moved slot stays for 10 s. | In at least 3 of 10 freezes |
| Both hot slots of the failed node went to the same survivor, by the hash that ranks members. The balancer needs 2 to 3 s to see that. | One failure in four, by the arithmetic; seen in 1 of those 10 |

## Options

| Option | Why, or why not |
|---|---|
| **Count a slot at its preferred owner as soon as that could take it** | It ends the first cause, with no new state. |
| Balance faster after a failure | Not built. A rate takes a second to measure, so there is always a second of overload, and hand-overs on top. |
| The owner names successors in the slot's header | Not built. It does not know the others' loads, and the stored format would change. |
| **The cluster map names an heir for each hot slot that needs one** | The balancer plays through each owner's failure with the rule that it already has. The core only has to rank the placement's second member second. |

The placement had always put each follower second for a quarter of a group's slots. The core had ignored that, and used its own hash.

## When to choose heirs

The busiest node's thousands of operations a second while one node is down; 85 is the best possible.

| Heirs are chosen | Result |
|---|---|
| At the first look after a move, then every 10 s (c99f8ac) | 104 in 2 runs of 8. That look sees the moved slots for only part of a second. |
| At every look for 3 s after a move (a797455) | 85 in 8 of 8. But the fault runs' uneven load made 157 revisions of the map in 7 minutes for heirs alone. |
| Once, 3 s after a move (45e4bad) | 110 in 1 of 7 kills that came 6 s into the load, with a p99 of 80 to 114 ms for 4 s |
| **With the move, by the rates that caused it** | 82 to 88 in 7 of 7, in turn with the row above. No later second's p99 was over 11 ms. |

## Wrong guesses

- That the slow seconds were the catch-up of the returning node. We had tried slowing it down, in vain. It takes 3 to 4% of the CPU.
- That they were collections, as in [pauses.md](pauses.md). Two traced runs did not show them, because they need bad luck with the hot slots.

**Next idea:** a frozen node still costs its clients 200 ms, which is their own patience. A write with an id is safe to send twice,
so a client could ask a second member after a few round trips, and be answered when the peers have replaced the owner.
