# Links belong to the node

## The problem

A node had one engine or four, and each engine had its own failure detector, pacer, relays and frames. That had four costs.

- **The number of engines was part of the peer protocol.** A frame has three bits for its channel, so a node could not use more than four cores for consensus. One node made 1.0 million spread writes a second on 16 cores, no more than on four.
- **Four engines cost a light load 0.3 ms**, since each sent its own frames. So a cluster began with one, and switched under load. The switch came at the worst time, and gave a p99 of 72 ms.
- **The switch was much code:** slots yielded from one engine to another, borrowed tables, a drain with notices, a guess at strain, and `regrid shard`.
- **Nothing could speak for a whole link.** Credit for background work, or a lane for large values, needs one account for each peer.

## What was chosen

The node has one *hub* (`engine/hub`), with the one `link.Set`. A *shard* is the former engine without its links, and has a *port*. A node picks 4, 8 or 16 shards from its cores when it starts, and no peer knows.

| Question | Chosen | The other way, and why not |
|---|---|---|
| How does a shard see its peers? | **Its own copy, changed by news in its queue**, in order with its frames | One directory, with all shards held for each change. The link layer writes to peers as frames come, so the hub needs a copy anyway. And in a large cluster every stranger's coming and going would stop the node |
| Timers' questions, such as a round trip | **Asked under the hub's lock.** The five that every request needs are copied once in a step | A snapshot of all peers in each step costs in proportion to the links, 70 in a fleet |
| Who answers a batch that spans shards? | **The hub adds up the shards' tallies.** It is the message that release 5 sends | An answer for each step, with a mask of shards. That needs no joining, but an old owner would take it for the whole batch. Joining had to be written for those anyway |
| Does a slow shard hold up the others' answers? | **Only those of its series.** The low four bits of a batch's number name the sender's shard, and answers keep their order within each. Before the finish all of a channel do | In order for each link, which is simpler, but couples all shards |
| One batch for a step, or for each shard? | **For each shard.** Consensus keeps its own lists, and the number finds the shard | One for the step saves about six small messages in a frame. Not built: the hub's whole share of a profile is 2 to 3% |
| How do messages reach a shard? | **The hub scans the envelopes, and queues slices.** The transport's buffer is held until the last shard lets go, so its bound on unread bytes still holds | Copying needs a second bound, and copies large values under the lock. Sections in the frame would save the scan, which took 1% |
| Where do answers wait for the disk? | **In the hub, in one queue.** A member's shard then needs no step when a commit ends | In each shard: a joined answer could overtake an earlier one, and an owner forgets what such an answer has passed |
| How many shards? | **One for each worker, at least four** | Sixteen everywhere. See below |

A shard's quorums read only its own copy of the peers, so no rule of Paxos changed. What is new to safety is the sum of the tallies. The count in `EndBatch` already guarded against half a batch, and it still decides: if the hub forgot a shard, the batch would get no answer.

### Why not sixteen everywhere

The plan was sixteen fixed shards. Reading the code for what a shard owns showed that more than tables is divided:

- **The table of lanes.** A receipt goes once the owner has seen a later id of its lane. Sixteen tables each see a sixteenth of a lane's ids, so receipts stay four times as long as with four, and each lane has an entry in each table.
- **A step's budget** for costly operations, which one worker would spend sixteen times over.
- **Prefetching** works on a group of one shard's messages. In the rush a step has some fifty messages in all.

With a shard for each worker, a node stays within what four engines had been tested at. Nothing on the wire depends on the number, so this can change once the lanes are shared. Four is the least because old peers may ask for four channels.

### What had to be shared

- **The window for catch-ups.** Each shard may send one page whatever its limit, so sixteen would have put 4 MB into a narrow link. `repair/pages.go` has one account for each peer, and shards take turns.
- **The pace of moves** goes by the whole node's rate, and each shard pays for the others. Four engines had moved slots four times as fast as one.
- **A stuck shard.** Its peers used to miss its heartbeats. Now the others' frames would vouch for it, so the hub sends nothing once a step has lasted 100 ms. At 20 ms, a stall of 40 would have delayed all shards to no purpose. That was reasoned, and not measured.

## Beside release 5

A sharded old node wants heartbeats, frame numbers and tunnels on each of four channels.

| Option | |
|---|---|
| One set of links that writes four frames | Direct links would work. But each old engine knocks at its own tunnel, with its own id and relay, and clusters of over 64 nodes depend on those |
| Always four channels until the finish | Old unsharded nodes would be made to switch at once, and small ones would be slower for the whole upgrade |
| End all links at each change | Simple, but a takeover of every slot |
| **Four sets of links in the hub, of which one or all are in use** | `hub/channels.go`, about 200 lines, which can go with protocol 5 |

A direct link has one serial number on all channels, so a message may come on any, and a shard that changes channel loses nothing. Only a tunnel breaks. What has gathered is packed before the change, so that nothing overtakes it.

## The shape of protocol 6

- **Flags:** eight more, in the top byte of the wall clock. Seven are free.
- **Channels:** after the finish only 0 is used, and 4 for one notice. A lane for large values can have the others.
- **Credits** will be messages for the hub, as notes and relays are. It takes those out before any shard sees the frame, so they need no room in the prefix.

## Figures

A quiet 32-core machine, old and new in turn, three runs each of 4 to 7 s. The old side is main just before this change.

| Row | Before | After |
|---|---|---|
| One node of 16 cores, millions of spread writes a second | 1.03, 0.81, 0.83 | **2.21, 2.13, 2.20** |
| Five nodes of four cores, once the old ones had sharded | 1.24, 1.39, 1.37 | 1.64, 1.36, 1.36 |
| Five nodes of one core, thousands | 472, 475, 449 | **609, 545, 538** |
| The same, reads | 1,174, 1,316, 1,272 | 1,202, 1,250, 1,216 |
| The rush on two cores: p50; p99 in ms | 2.6, 2.7, 2.3; 4.6, 5.0, 3.7 | 2.8, 2.4, 3.0; 4.5, 4.4, 5.2 |
| … µs an operation | 26.6, 26.8, 25.9 | 26.7, 26.0, 26.9 |
| The rush on four cores: p50; p99 | 1.8, 1.9, 1.8; 3.2, 3.6, 3.2 | 2.0, 1.9, 2.1; 3.4, 3.3, 3.6 |

Four shards on one core were expected to cost 5 to 14%, as four engines did. They gained instead. Groups for prefetching now span frames, and a member no longer steps for each commit; which of those it is was not measured.

**The rush pays for it.** Those first runs hid that in noise. Four more, of 10 s, against ed15fc2 and with the other changes of release 6 so far:

| Row | ed15fc2 | 9e80f8a9 |
|---|---|---|
| Two cores: p99 | 5.7, 4.2, 3.2, 3.4 | 8.6, 4.4, 5.2, 4.7 |
| … p99.9 | 18.3, 5.3, 4.8, 4.5 | 28.3, 7.9, 9.4, 10.2 |
| Four cores: p99 | 3.8, 3.0, 2.8, 2.8 | 3.7, 3.1, 3.1, 3.5 |
| One hot register in a closed loop, millions a second; three runs of 6 s at c4866fd9 | 1.22, 1.35, 1.15 | 1.10, 1.15, 1.10 |

The CPU for an operation of the rush is the same, and the hub's own commit measures like 9e80f8a9. So it is the hub, or something just before it, that adds about 0.5 ms to the median and 1.3 to the p99 on two cores.
There are a fifth fewer bytes on disk for an operation, which suggests fewer and later commits. A request now waits for a round over four shards, where the old node ran one. That was part of it, and such a node now has [two](driver-apart.md#fewer-shards-on-small-nodes).
Nor did the gain on one core show again: 475, 411 and 506 thousand spread writes against ed15fc2's 457, 564 and 517, with 3.5% of steal in our worst run.

## What went wrong

**The first version made 1.08 to 1.23 million spread writes where the old made 1.44 to 1.55, with 0.1 to 0.5 million `TRYAGAIN`.** I blamed the hub's lock, and had designed sections for the frames, so that it need not scan.
A profile showed the scan at 1%, and a sixth of the time in `runCalls`. Each call from the cluster's agent, and a status report makes dozens, gave every shard a whole step on one worker while the others waited. A call now only sets the clocks (`Look`), as it used to.

The simulator's seeds found nothing in the first run of 1,000. Nor did 6,000 catch two planted mistakes: an answer after only one shard's commit, and a new link that overtakes queued messages. Both need a shard that lags by just one event. They have tests of the hub instead.

A forward's number now rises by 16, so its ticket wraps after 2^40 forwards of one shard, where it took 2^44. That is days at the highest rates. The owner's comparison of tries had never allowed for wrapping, and now does.

**Bounds that had been a node's became a shard's.** The stories ran with one shard, which no real node has any more. A tester, which was a model, ran them with four: eight failed, and twelve with sixteen.
ed15fc2's sharded nodes had the same mistakes four times over, and no story had looked. The stories now run with four.

| Bound | What a client saw | Now |
|---|---|---|
| Bytes on their way to a member's brim, and the window for costly writes | 96 writers of 1 MiB into full disks got 22 `UNKNOWN`s where ed15fc2 gave none, and a node took 1,450 MB for 790 | Counted for the node |
| Takeovers that fetch at once | `UNKNOWN` for small writes beside a catch-up | Counted for the node |
| Moves to one newcomer | 32 under way for 8, and moves to a full disk | `rebalance.Intakes` |
| The wait before a node that is cut off refuses | 500 ms once for each shard | `forward.Spell` |
| "My disk is late" | An idle shard aged its receipts, so `IDEXPIRED` came inside the window | Any shard's word counts |
| A worker's round over all shards | Up to 16 times `StepWork` | It ends after 2 ms, and the next starts where it stopped |

## Idle links

A link ended after 2 s of rest. With 40 nodes and 100 writes a second from clients that do not route, most forwards paid for a handshake and a line of log.
Silence now ends a link only while a frame awaits an answer, and rest after 10 minutes. The kernel's keep-alive is on, since a firewall would forget such a link sooner. 2,000 writes then ended 20 links.

## Tests that changed

- Those of the switch went with it: the drain, yielded slots, strain, and five planted mistakes and three heuristics. `TestChangesOfChannelsFailNoRequestAndKeepTheOwners` and the upgrade's "sharded meanwhile" keep the story that a client could feel.
- `promote` waits for an owner before it looks, since one story now looks during a hand-over.
- `TestAFormerMemberAmongEmptyFellowsDropsItsSlot` has a third lag. The other two no longer showed the loss of its heuristic.
- The planted mistake "a first time of day from before the vote" went. No story catches it now; by reading, that is because the hub counts the vote before each shard's step.
- `TestAFailoverOnAFullNetworkAnswersMostReads` has 16 seeds for 4, and the same limit of a third. A seed fails 120 to 390 reads of 800. The mean is 204 at ed15fc2, 219 with one shard, and 248 with four.
- `TestALinkThatKeepsReturningPutsNoCampaignOffForGood` breaks its link every 150 to 250 ms, and not every 200. With the fixed beat it had passed by luck: 5 seeds of 12 fail at ed15fc2. With the other, none of 24 does.
