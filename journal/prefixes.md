# Following a prefix

## The problem

A service could [watch](watches.md) only keys that it could name, so it could not notice a new surge zone. Other stores answer that from a log of changes, which a follower resumes at its position.
There is no log here, and nothing may grow with history. And 5,000 zones should lie in 5,000 slots, so a prefix must not need a hash tag.

## Options

| Option | |
|---|---|
| Scan again and again | Each lap walks every key of the cluster, and a new key waits for the next lap. Not built. |
| One node collects each prefix, by a new request that spans all of an owner's slots, and other nodes read its copy | The fewest links in a large cluster. But a deposed owner is silent too, so that request needs its own proof for each slot, its own rules for slots that move between two owners' answers, and a failover for the collector. Not built. |
| **Each node keeps a [standing watch](standing-watches.md) in each slot that can have such keys** | No message is new. Failovers, moves, deposed owners and lost links are solved already, slot by slot. A tag only makes it one slot instead of 16,384. |

The price is paid by prefixes without a tag: memory for each slot, a pass through all slots for new subscribers, and a link to every owner. None of that was measured beyond five nodes. With hundreds, the collector may be worth its code.

## How it works

| Step | Why |
|---|---|
| A node reads a slot in *rounds*, a page at a time. The first lists the matching keys, and later ones bring those that have changed since the last began | Each page is an ordinary read behind the slot's barrier, so nothing unchosen is seen. |
| The owner's *tracker* has only the names of the keys that changed in the last 5 to 10 s | It is never stored or sent. A slot without one pays a nil check for each write. |
| A cursor from another tracker, or from before what it remembers, gets a listing | One rule covers failovers, moves, slow nodes and a full memory. |
| A key that a whole listing lacks is deleted, at its last version plus one | A deletion takes a version, so that is less than any later value's. The clients use the same rule between two nodes. |
| A tracker sets an alarm for each reported key that can expire or is bound | Tidying would find those up to 2 s late. |
| A subscriber is two numbers in the node's one view | A slow one holds no states. Deletions are kept until all have seen them, or for 65,536 changes, and whoever misses one is disconnected. |
| `PSUBSCRIBE` is confirmed after the pass, and later commands wait for the listing | A limit or an unfinished upgrade is then the command's own error. A `PING` marks the end of the listing for any client, with no new kind of message. |

A listing after a failover sends the slot's matching values again. Digests would save that, and were left out: a view is bounded, and only the lost owner's share is listed.

**Pages do not go in the order of change.** That was the first plan, at the owner and in the view. But a key that keeps changing keeps moving to the end, so a reader that never catches up would get every key except the busiest.
Rounds go by position, and a subscriber that is over 1,024 changes behind sweeps through the view's places.

**Rights are checked for the whole prefix**, not for each key. Filtering would be silent, and would let a user with no keys fill a node with other people's.

## Figures

Five nodes and their clients shared two cores of a busy machine. Each node had a subscriber to each prefix, with 5,000 keys under the first. One run.

| | Idle cores, all nodes together | First subscriber confirmed | A later one |
|---|--:|--:|--:|
| No prefix | 0.06 | | |
| One with a tag | 0.17 | 12 to 21 ms | |
| And one without | 0.36 | 210 to 258 ms | 84 to 150 ms |
| And three more without | 0.37 | | |

So the first prefix without a tag is not free: about 0.04 of a core on each node. That it does not grow with more prefixes points to the barrier that each watched slot sets twice a second, though no profile was taken.
One barrier for all of a shard's watched slots is the next thing to try. Each further prefix took 17 MB on each node.

In the same run, four stock subscribers read nothing during 30,000 uneven writes, deletes and expiries, a freeze and a kill. Each then got under 8,000 messages, and ended with every key's last state.

**The aim of 100 ms from a new key to 10,000 subscribers was missed on those two cores**, and has not been tried on five nodes of four. `regrid bench prefix --nodes 5 --conns 10000 --rate 2`, for 5 s, with no message wrong or missing:

| p50 ms | p99 | Slowest |
|--:|--:|--:|
| 117 | 207 | 213 |
| 97 | 184 | 241 |
| 86 | 156 | 159 |

With no follower, `bench spread` on one node answered 260, 251 and 255 thousand writes a second before 750bc0d2, and 273, 248 and 255 with it, in turn. What a follower costs the writers at saturation was not measured.

## What went wrong

| Found by | |
|---|---|
| The first test on real nodes | A `PSUBSCRIBE` on a node without a majority was never answered. Its watcher was failed by a timer, and the hub woke connections only when it also had requests to send. A key's watchers fail when a read returns, so that had never mattered. |
| A model that tested it | A node with an empty disk blamed an unfinished upgrade, since it starts at the oldest version. It now says `CLUSTERDOWN` until it has a map. |
| The simulator | Only its own checks: runs that end before the upgrade, recoveries that lose writes, and limits so small that a follower's read shut the verdict's out. |

In the simulator, what a follower holds after a whole round must fit the key's history as a read during that round would, and it must reach each key's last state by itself.
Four planted mistakes were each caught within 40 seeds, and two more by stories. The simulator runs the owner and the view. The feed's passes and patience have only unit tests and tests on real nodes.

## Scans

An owner applies a pattern's literal start, and the rest only if that has at most 16 bytes, since a match can take the product of two lengths inside a step. Keys that it skips still count toward the page.
Among 10,000 keys, a whole scan for ten took 6 ms with a tag, and 141 ms without.

## At full size

`regrid bench prefix --conns 10000 --cores-per-node 4 --duration 4s` on 1f1cf077, on a quiet machine of 32 cores: in three runs the slowest subscriber heard of a new key after 48, 62 and 43 ms. The median was 14.
