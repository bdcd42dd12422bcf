# A check of the hub, the shards and the upgrade

By a model that wrote none of the code, in one hour, on six cores of a busy machine. [links.md](links.md) has the design.

## The promises

Those of [guarantees.md](../docs/guarantees.md): each register is linearizable, nothing acknowledged is lost, a write with an id runs at most once, a connection keeps its order for each key, refusals are true, and leases and expiries never end early.
Beside those, nodes may differ in size, a sound majority serves, and a cluster of ed15fc2 upgrades one node at a time and can go back.

## What was found

| Find | How | State |
|---|---|---|
| [An id expired inside its window](bugs/stalled-disks-use-up-the-window.md#it-came-back-with-the-shards), in a shard that wrote nothing | The simulator's stories, with four shards | Mended |
| Bounds of a node had become a shard's, and so up to 16 times as wide | Reading, and the same stories | Mended with the credit for chores |
| [An idle node took half as much CPU again](bugs/idle-node-wakes-the-monitor.md) | Beside ed15fc2 | Mended |
| [A chain of links hides an owner](bugs/chain-of-links-hides-an-owner.md), as in ed15fc2 | Random cuts, and writes through the sound three | Open |

**The stories ran with one shard, which no real node has.** With four, eight of them failed, and with sixteen, twelve. That took two minutes, and showed faults that 40 million commands on real nodes did not. Four is now their default.
With sixteen, at least four still fail; that run was cut short. All four are about the pace of takeovers, hand-overs and catch-ups:
`TestIdleSlotsAreTakenOverAFewAtATime`, `TestHandOversAreSpreadOverTimeForClients`, `TestNoSlotIsHandedToANodeThatIsBeingFilledInAHurry` and `TestAReturningMemberIsNotCaughtUpInAllSlotsAtOnce`.

## Records of real nodes

Five nodes, each in a network namespace, under the [recording checker](fault-checking.md). Each start drew 1, 8 or 16 workers, and so 4, 8 or 16 shards; the builds with `-race` drew 4, 8 or 16.
Several workers stepped shards in most runs. The runs marked † came after the credit for chores. No run gave a wrong answer, a crash or a race, and a planted fault in the scans was caught.

| Run | Faults | Millions of commands |
|---|---|--:|
| Every workload, twice (one †) | Cuts, flapping links, pauses, stops, reboots, empty and old disks | 4.8 |
| The same, on disks that lose what was not synced | A stalled disk, reboots of three and of all, hidden old disks, random cuts | 3.1 |
| Three replicas, overloaded | Two nodes join, leave and join; kills, pauses, one-way cuts | 19.4 |
| `-race`, wide for 52 s in all | Kills, pauses, tunnels | 0.2 |
| From a sharded ed15fc2, five times (two †, one of them with `-race`) | Going back, kills, tunnels; the finish with a link cut, and with a node killed | 7.5 |
| From an unsharded one, three times (one †) | It shards in mid-upgrade with a link cut; going back; the finish while links flap | 4.8 |

The rush went through an upgrade of a sharded cluster, one node's way back and the finish, with no failed operation and none of 1.4 million answers wrong. Its generator was starved, so its waits say nothing.

While two nodes could not be reached from the one that was asked, `upgrade finish` refused and named them. The old binary's `shard` gets `unknown request "shard"` from a new node.
In the overloaded run, 21 answers took 1 to 4.4 s, with seven nodes and the checker on six cores. That was not compared with ed15fc2.

## Beside ed15fc2

| | ed15fc2 | 4 shards | 16 shards |
|---|---|---|---|
| 12 MiB to a node behind 8 Mbit/s, s | 22 | 19, 19 | 20, 18 |
| A million missed keys, until healthy, s | 5.8, 5.5, 5.5 | 6.4, 6.2, 5.9 | 5.7, 6.3, 5.4 |
| The same to an empty disk | 3.5, 4.1, 2.6 | 3.7, 4.8, 3.2 | 5.1, 5.3, 5.8 |
| 96 writers of 1 MiB, with no limit on memory: peak MiB | 800, 778 | 907, 915 | 1,444, 1,458 |
| `large-rewrites-pass-max-memory`: peak MiB, of 128 | 177, with 16 workers | 132 | 190 |

The last two rows are from before the bounds were mended. Sixteen workers a node on six cores make every figure worse: under large writes, small ones had a p99 of 139 to 447 ms, against 45 to 52 on an unsharded ed15fc2, and 1,012 on a sharded one.
So the slower refill may be the machine's.

Before the credit, four open tests of narrow links failed about as they do on ed15fc2. Disks that 96 writers of 1 MiB filled left no key unreadable, in six runs with nodes of different sizes and releases.

## The tests that the hub's commit changed

- **One story of harm was lost.** Three stories of a connection's order went with the switch of engines, and one was the only test of a rule that stayed: a try that was turned away heeds a later write. Its planted mistake showed that, and the router now has a test of it.
- `TestSlowLinksHoldNoRequestPastItsTimeWhileSpreading`, `TestLocksEndOnTimeThroughARebootAmidSpreading` and the rest that went are of states that a new node cannot be in. The story that replaces the switch's allows 8 one-way trips, where the old allowed 24.
- `TestShardsAtRestSendTheirHeartbeatsTogether` became a count of frames, and the test of a crash after sharding is covered by any crash now.
- No loosened limit was seen in the tests that remain.

## Not tested

More than seven nodes, and so the grid's tunnels; 16 real cores; TLS; wrong clocks; and a node that starts while the others are between two stages of `hub/channels.go`, other than by chance.

One lead, by reading. A frame is stamped when the hub sends it, and its messages may be from a step that began earlier. So if a wide node is paused in mid-step, an accept's age can pass for exact though it is too low. That could only make a key end late.
