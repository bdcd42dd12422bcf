# Moves, repair and joining

All figures are from one machine, with nodes and generator on six of its cores, unless they say otherwise. Other work shared its disk.

## What clients wait for during a move

The target is that p99 at most doubles while five nodes become ten and five again. **It is not met.** Each figure below is the
median and the worst of the p99 of each second, in ms, during a rush.

The first attempt, on separate machines at 50,000 operations a second (10 to 17 ms before), only bounded the moves under way:

| Range of p99 | Growing | Shrinking | Time for both |
|---|---|---|---|
| 64 slots at a time | 25 to 48 | 30 to 116 | 10 s |
| Four at a time while busy (f1e1207) | 11 to 28 | 31 to 59 | 49 s |

I guessed that the rest was copying at the receivers. A profile and a log of slow steps showed mostly other things:

| Cause | Cost | Now |
|---|---|---|
| `status --wait` and `node remove` asked for a status up to 20 times a second, and each has every node look at all its slots | 10% of a node's CPU while growing, 27% with five removals | The pause grows to 1 s, and the steps of a look are 1.5 ms apart |
| Every 2 s, a node probed the owner of each slot that it held against the map, which is half of them | frames of 400 to 700 KB, steps of 6 to 20 ms | 32 slots every 50 ms |
| The look at all slots for ones to move | about 5 ms, four times a second | 512 slots a step |
| A node went by its own rate, which falls as it gives slots away | it ended flat out | It takes its slots as a sample of the cluster |
| Ten owners send to five receivers twice as fast as five do | | Each owner spreads its moves over the same 20 s, which bounds a receiver with no message |

Ten nodes fill six cores even when nothing moves, so I measured three nodes to six and back, with a core each: three replicas,
500,000 registers, 30,000 operations a second, data in tmpfs. The generator keeps to the first three nodes, so with six, half of its
traffic is forwarded. The builds ran alternately. No attempt failed.

| Build | Three nodes | Growing | Six nodes | Shrinking | Seconds |
|---|---|---|---|---|---|
| c55f9cf | 1.0 / 2.2 | 6.0 / 24 | 3.0 / 4.4 | 4.9 / 8.1 | 22 + 12 |
| | 0.9 / 1.5 | 4.3 / 16 | 1.9 / 5.0 | 4.0 / 6.4 | 22 + 11 |
| | 0.9 / 2.7 | 2.6 / 22 | 2.5 / 7.2 | 5.0 / 9.1 | 22 + 11 |
| 1d77d37 (kept) | 1.0 / 1.7 | 1.9 / 5.2 | 3.0 / 8.3 | 3.7 / 9.6 | 26 + 22 |
| | 0.8 / 2.7 | 2.4 / 5.7 | 1.5 / 8.3 | 2.5 / 9.5 | 26 + 23 |
| | 1.2 / 3.8 | 3.8 / 14 | 4.4 / 8.4 | 4.4 / 41 | 25 + 23 |

So moves now stay within twice the p99 of the grown cluster, but not of the small one, and shrinking's worst second is no better.
Five to ten on the real disk, two nodes to a core, one run each: growing went from 15 / 44 to 12 / 63, and shrinking from 26 / 68 to
13 / 41, from about 3 before. [scale.md](scale.md#growing-and-shrinking) has separate machines.

**A slower pace did not help.** With 3 million registers I stretched the 20 s by a second for each 12 MiB in the cluster. One run each:

| Rate | Pace | Before | Growing | Shrinking | Seconds |
|---|---|---|---|---|---|
| 40,000 | kept | 1.3 / 3.0 | 3.7 / 24 | 3.0 / 25 | 30 + 26 |
| | slower | 0.9 / 2.0 | 3.4 / 18 | 4.4 / 39 | 43 + 39 |
| 130,000 | kept | 2.3 / 5.0 | 9.3 / 92 | 17 / 118 | 30 + 27 |
| | slower | 1.3 / 5.7 | 6.3 / 58 | 19 / 219 | 45 + 45 |

The bad seconds are single ones, and the likely cause is garbage collection. A receiver collected every 4 s while shrinking, against
every 15 to 24 s before, and each took 30 to 90 ms on its one core. It allocated about three bytes for each that it kept. That was
before catch-up began to push states. Next: find that garbage, and have the generator connect to new nodes.

## Moves beside an overload of large values

A removal outlasted a fault run's two minutes (seed 641179748), with each move taking 120 to 490 ms.

| Change | Result |
|---|---|
| None | 7,964 slots left |
| **Twice as many moves at a time for each 20 s that they last** (f3b510e) | 3,294 left |
| And a shorter pause between moves (a throwaway build) | Failed too |
| **Urgent catch-ups are not charged to the peer's window** (491d749) | Done in 74 s |
| And newcomers go first in a peer's queues (a throwaway build) | Passed twice, but not clearly sooner, so it was not kept |

The first guess was that too few moves ran at once; the cause was the window. The doubling has not been tried away since, and may no longer be needed.

## Two processes for one place

In a fault run (seed 474618389) a copy of a disk started just after its original, which was empty and not yet in the map. Both asked to
join. The map checked a name against its holder, but took any new address for a known id. The copy came second, so it won.

| Option | Verdict |
|---|---|
| An address changes only from the very entry that was found silent | Kept: of two joins in one revision, one is refused. Alone, it lets a quicker copy win. |
| A directory notes where it last ran, and a copy asks there first | Kept: it needs no map. |
| The later process always exits | No: a machine that returns after a week would stop its working replacement. |
| The loser exits if it was started later, and else stands by | Kept: no process that was there first ends, and none that serves is displaced. |

## One full disk

Seed 240120300 gave 14,490 errors in two faults, and one node called its disk full 17 times in 9 s. There were four causes:

- A full owner refused growth until it had handed the slot over. That saved nothing, since it stores the same growth as a member.
- Any extent that a commit freed counted as room. Now twice the reserve must fit.
- With those mended, 69 and 227 errors remained in two runs, just after the disk had room again. The node's first commit was 185 MB, and
  building it held the core for 1.1 s. A stalled disk now takes 4 MiB of accepts, and is caught up later.
- A full node could not write a new map, and so did not use it. As steward it would have kept every node from joining.

The same seed now gives no error in five faults, and the flag changes once each way. The longest wait, 457 ms, comes after room returns.

## Many nodes

These ran on 42 nodes, on 21 hosts in three zones, unless they say otherwise.

| Trial | What happened |
|---|---|
| A host of two nodes stays dead | **Repair stopped for good.** Taking one out sent 97 slots toward the other, and the next repair waited for those moves. A zone lost afterwards then stopped 2,048 slots. Now such moves hold nothing back: both were out, and all was healthy, 14 s after `--repair-after`. |
| That repair, under a rush of 3,000 a second | No operation failed, but the worst second's p99 was 147 ms, against 39 before. It ran flat out: two thirds of a rush go to ten slots, so most owners saw under the 2,000 a second that counted as busy. At 500 it was paced and took 21 s, but **clients still felt it**: a p99 near 7 before, mostly 20 to 45 during, and 106 at worst. |
| A zone stays dead | Every slot served, and nothing was repaired 20 s past `--repair-after`. Healthy 3 s after its return. `status` took 30 ms, and now says "all 14 nodes of zone a" in place of eight names. |
| Three members of the map's slot are killed | 2,786 keys of slots with a majority were written and read without an error. A further owner's death cost 25 ms, and `CLUSTER SLOTS` followed it. A joining node served, and entered the map afterwards. A removal was refused. |
| Ten hot slots on one node | Two on each of five members after 5 s, and no change in the next 40 s. Reading the rule showed that eleven equal slots would never move, as each had to carry a tenth of its owner's load. It is now a tenth of the busiest slot's. |
| 195 nodes join five at once | Two runs: 11 and 13 revisions, and healthy after 94 and 24 s. Nine and three reads got `CLUSTERDOWN`, and the longest took 1.7 s, with 33 nodes to a core. |
| The same, with the newcomers on four cores | **Not done after 80 s.** The cores were full, the nodes took 48 s to start, and 93 revisions kept changing where slots should go. 22 reads failed, and some newcomers reached 190 MB. |
| 1,000 nodes with one replica; one answers `init` and `status` | 76 MB just after, against 36 for the others. Go keeps a heap that is within its goal, so an idle node that holds little now gives memory back: 46 MB after 12 s. A status took 0.6 to 1.4 s. |

Two of three attempts to found those 1,000 nodes on the six cores failed. In one, a dial timed out while `init` claimed the nodes; the
other's error was not recorded. `init` does not retry a claim by itself.

## After the rewrite

**Large rewrites do not starve moves.** Twenty callers rewrote ten values of 1 MB, about 500 a second, on five nodes. Two nodes joined in 34 s
and two of the first five were removed in 20 s, most of which is the pacing. No operation failed, and the longest took 369 ms.

**Growing from five nodes to ten and back still costs more than 1.5 times the p99.** The rush ran at 80,000 a second on 500,000 registers, with one core a node and data on a tmpfs.

| Run | p99 of a typical second before | Growing | Shrinking | Steal |
|---|--:|--:|--:|--:|
| Clients know only the first five, so newcomers' slots are forwarded | 2.5 ms | 5 ms | 6 ms | 1.3% |
| Clients know all ten | 7 ms | 17 ms | 37 ms | 28%, so it says little |
| The same again | 3.3 ms | 4.9 ms | 7.1 ms | 5.7% |

A profile of an old node while growing shows no one large cost: 3.4% in the balancer, of which 2.4% is its lap over all slots, and 3% in reports for `status --wait`.
So the tail probably comes from bursts, which a profile does not show. That was not traced.

## Moves on starved cores

Fault runs with two releases twice gave up on a removal at about 140 slots a second, where the pace allows 820. Six nodes, a rush of 4,000 a second and some busy loops on two cores showed the same with either release, or both.
Two limits beside the pace depended on time. An owner had at most eight moves under way, and a move takes about six round trips. And a step that came late started no more moves than one in time.

| Replacing one of five nodes; one run each | No loops | 12 loops | 40 loops |
|---|--:|--:|---|
| 8df9e75 | | 35 s | |
| Both releases | 24 s | 39 s | 1,766 slots left after 80 s |
| Before | 24 s | 33 s | 3,560 left |
| Without the limit of eight | | 27 s | 92 left |
| A late step makes up for that | | 27 s | 2,034 left |
| **Both** (ad8fb91) | 23 s | 25 s | **38 s** |

The pace and `Limits.Moves` still bound them. The limit of eight also held back any cluster with long round trips: at 150 ms, a simulated removal took 23 s with it and 6 without.

Clients' p99 in the typical and the worst second of a replacement, at 80,000 a second with a core for each node, the builds side by side: 13.6 / 42, 28 / 248 and 9.9 / 61 ms before, and 9.7 / 55, 19 / 250 and 13.2 / 108 after.
Steal was 1 to 6%, and the disk was shared, so that shows no difference.

Slots that the previous release owns still move by its rules, so a mixed cluster on starved cores stays slower.

## The slots that are given away go first

When three nodes became five at 70% of their capacity, the newcomers owned a ninth of their share after 22 s, and the p99 was over a second. Each move gives an owner two more followers to serve, and only a hand-over takes work off it.
Moves went in the order of the slots. Now those that end in a hand-over come first. The simulator shows the order. [It was timed later](after-the-thaw.md#three-nodes-become-five).
