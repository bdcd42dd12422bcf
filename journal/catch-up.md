# Catch-up

Unless stated, figures are single runs of three nodes with one core each and `regrid bench` on a fourth, on an AMD EPYC machine
that was shared with other heavy work (load average 25 to 110). With no fault at all, single seconds had a p99 of 40 ms and more.
"Before" is 2102099. The later builds also hold other changes of the same hours, to the sockets and the pace of moves.

## A register in one message

A catch-up sent all the parts that a member lacked as one change, and a takeover fetched them so. To see it, one key was filled with
`bench hot --ids uuid` under a retry window of 30 minutes, and then written at 20,000/s beside 1,000/s on small keys. An empty disk
is a new node id, so those rows are also moves of every slot.

| Fault | Receipts | Before | With pages |
|---|---|---|---|
| A member returns with an empty disk | 2.6 to 2.9 million | Longest wait 1.7 s, 2.2 s on small keys; 25,667 takeovers where 5,462 were due | 33 and 58 ms; 5,462; whole in 3.0 s |
| The same | 15 to 16 million | **Most operations failed, on small keys too, to the end of the run**; 3 to 5 GB a node | 55 and 121 ms; 5,462; whole in 6.3 s. The first build with pages: 88 and 176 ms, 9.4 s |
| A member is killed, and returns | 15 million | 174 ms | 34 and 46 ms |
| The owner is killed, and returns | 15 million | 79 ms | 36 and 30 ms |
| Five nodes on three cores; the owner dies as a member returns that lacks the register | 2.6 million | 5.6 and 6.0 s | 204 and 136 ms |
| Three nodes, the same, so that the majority needs the copy | 2.6 million | 3.9 and 4.1 s | 0.86 and 0.89 s |

The runs with 15 million before the change shared their cores with builds of the lowest priority.

### Options

Only the last was built.

| Option | Against it |
|---|---|
| Empty the member's register, and fill it in place | The member loses a state that it may have vouched for, and with it its vote. |
| Collect pages in memory, and store them at the end | One commit of 600 MB, behind which every small write waits. |
| Keep old commits for as long as a copy runs | A full disk lives on the space that carrying frees, and would stop. |
| **A draft beside the register, stored and carried like one** | Three kinds of record, and so a new format version. |

The draft starts as a fork of the register's parts that shares their bytes, and the dropping of old parts is paged too. (Forking took
constant time then. Since [parts lie in cells](pauses.md#fewer-objects), it copies 32 bytes a part.) Safety rests on what was there already: an accept counts only if the parts have its hash.

Digests of ranges of parts would find any difference in a few rounds, but need a tree that keeps sums. Receipts change at the two
ends, old ones going and new ones coming. So a request lists the ids at both ends, and the hash of all parts says when to stop.
A lone change in the middle of 470,000 parts costs up to 230 rounds.

### The carry

The disk keeps a window of commits, so a draft's first pages may leave it before the last arrive. Three rules cover that, and
`TestEveryCommitOfACopyLoadsAsWhatWasHeld` fails without any one of them:

- A slot's turn starts with its draft, since the register may have no record.
- The draft is carried again after its register, since it may have been forked from parts that this turn had not reached.
- If the draft ends while the turn is inside that register, the register starts again.

The test's first form ran three whole nodes, took 14 s and missed the second rule. Its present form drives one node with random
pages, accepts and commits, and loads the window after each commit.

### The owner's index

With pages in place, a build that logged slow steps showed the owner stalling by itself, for 20 to 110 ms of CPU a step, over more
than a second. The lane table's 32 shards fill evenly, so they all doubled at once. Filling at 200,000/s, the longest wait was 2.0 s.
Shards now split at 4,096 slots (429bf8a). The longest wait of that fill became 108 ms, and the longest step of any node 8 ms of
CPU, through fill, refill and restarts. `BenchmarkHot` became 10 to 35% slower in one pair of runs: 622 ns against 558 with 40,000
lanes, and 1,006 against 743 with single-use ids.

## Coming back under load

`bench rush --registers 2000000 --conns 200 --pipeline 64`; one node is killed and started 3 s later. Times are from its start until no
slot is degraded, with the part until it had loaded in brackets. Each is followed by the worst second's p99 meanwhile.
The runs last a minute, so receipts are far from steady state.

| Set-up | Start | Before | After |
|---|---|---|---|
| 3 nodes, 80,000/s | With its marker | 3.0 s (1.7), 34 ms | 2.7 s (2.3), 13 ms |
| | Without | 5.4 s (3.4), 71 ms | 3.3 s (2.5), 35 ms |
| | Empty | 6.7 s, 146 ms | 2.9 s, 24 ms |
| 5 nodes, the other four on two cores, 30,000/s | With its marker | 4.5 s (3.0), 47 ms | 1.8 s (1.4), 20 ms |
| | Without | 3.1 s (2.1), 25 ms | 2.7 s (2.0), 29 ms |
| | Empty | 4.0 s, 69 ms | 3.6 s, 59 ms |

The node had one core, so its loading is the same code in both columns, and shows the noise. Three changes made the rest:

**Pushing.** After a few seconds away nearly every slot differs, in one or two of its 120 keys. Listing them all was most of the
returning node's work in the core, and 24 slots at a time with three round trips each made the time follow the load. The owner now sends what
changed since the member's last ballot, for 128 slots at a time (227a8b1). At 100,000/s on three nodes, the time after loading fell
from 1.8 and 1.6 s to 0.6 and 0.8 s, and from an empty disk from 9.0 to 6.8 s.

**The window, and late hand-overs.** An empty node was given slots to own while it was busy with the copy. At 80,000/s:

| Bytes on their way | Hand-overs | Whole after, s | Worst second's p99, ms |
|---|---|---|---|
| 512 KiB | At once | 5.5, 5.2 | 272, 93 |
| 128 KiB | At once | 4.1, 5.5, 3.4 | 119, 187, 43 |
| **128 KiB** | **After the copy** | 5.0, 4.8, 2.5, 4.1, 3.6 | 73, 102, 20, 62, 22 |

**Loading on all processors** (89aa179). With receipts in steady state, loading is most of a restart. A file of 1.44 GB, with 2 million
registers and 15.8 million receipts, took 7.6, 7.8 and 8.6 s on four cores, and now takes 4.1 to 5.3 s (six runs). On one core it takes
10 to 14 s either way. A node with several cores was not timed under load.

## Wrong guesses

- That small keys waited 0.9 s in the three-node case because their slots stood in the queue for catch-up. Letting slots with waiting
  writes go first gave 0.98 and 0.87 s, and was dropped. The cause was not found; that node also takes over thousands of slots on one core.
- That decoding was worth tuning first. A reader that keeps an offset saved 4 to 18% of the load's CPU, and was not kept.

## What still misses

| Miss | Next idea |
|---|---|
| A restart takes over 3 s once the file nears a gigabyte. A quarter of the CPU goes to parts, and a fifth to the collector and its barriers. | Keep a register's few parts in a slice; skip the commits before each slot's last turn. |
| An empty node's refill lifts single seconds' p99 to 20 to 100 ms where cores are nearly full. | Slow the copy while rounds queue. |
| A retry with an old id has a new owner index 131,072 receipts in a step, which takes 12 to 16 ms. | Index in the background after a takeover. |
| A crash loses the draft, so a copy starts again. | Record the end of a draft, and keep it at start-up. |

The simulator draws pages of 1, 300 and 3,000 bytes, requests of 2 and 5 ids, and a window of one byte. Seeds 1,000,000 to 1,099,999
passed at d342db5.
