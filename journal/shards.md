# Shards: several engines in a node

## The problem

One worker at a time can step an engine. On five nodes of four cores, spread writes stopped at 620,000 to 700,000 a second with 1.7 cores of each node in use, while
twenty nodes on the same cores made 1.7 million. Users should not have to run several nodes on a machine.

## Options

| | Gain | Why, or why not |
|---|---|---|
| Split by role, owner and follower | At most 1.6 times (estimate) | The owner's half stays serial |
| Decode and encode outside the step | At most 1.2 times (estimate) | Checksums are outside already |
| One `link.Set`, and any number of engines on each node | As below (estimate) | No agreement between nodes, and no extra frames. But one batch would span the receiver's engines, whose answers must be joined, and quorums would read peers across threads. Not built |
| **Four whole engines, which share the links and the file** | **2.4 to 2.6 times** | No rule of consensus changes, nor the stored format |

Four, because an earlier experiment made less with eight on four cores, at twice the cost for a light load. Eight cores a node were not measured.

## How they share

- **Links.** A frame's length had three spare bits, which now name its channel. Channel 0 is byte for byte the previous release's.
- **The file** (`persist.File`). Each step adds a *piece* to the open commit, and learns that commit's number. The answers wait for that number. So a shard can have any number of
  pieces out, and the next commit is ready when the last ends. Keep-from is the least over all shards.
- **The carry.** The file earns credit by its new bytes, and each shard spends the part that its data is of all. Otherwise a shard at rest would keep the oldest commit while
  one register filled the disk. Carried records alone make no commit until there are 128 KiB: each commit would earn the next. A small commit used to fill its block. It now earns half a block for the next.
- **Limits.** Each step is told what the others use, of memory and of each queue. An even split would fail with hash tags. Limits on background work are divided by four. The gaps between paced handovers are not, so those go up to four times as fast.
- **Timers.** When one shard ticks, all do. Their heartbeats then leave in one write: an idle sharded node woke 334 times a second, and one with a single engine 309 to 404.

## When to use them

The first version sharded every cluster whose nodes had three cores. Five nodes of four cores on a quiet 32-core machine, in turn, three runs each:

| | One engine | Four shards |
|---|--:|--:|
| Spread writes a second, 32,768 callers, 6 s | 644, 699, 620 thousand | **1,551, 1,663, 1,637** |
| … p99 in ms | 225, 238, 276 | 83, 69, 64 |
| … CPU µs a write | 13.5, 12.1, 13.4 | 11.6, 10.8, 11.1 |
| The rush: p50 in ms | 1.82, 1.80, 1.77 | 2.11, 2.45, 2.14 |
| … p99 in ms | 3.3, 3.7, 3.2 | 8.6, 5.1, 4.3 |
| … CPU µs an operation | 39.6, 39.6, 39.5 | 40.1, 40.6, 40.4 |
| One register, 8,192 callers, thousands a second | 791, 768, 754 | 772, 708, 678 |
| Longest wait in ms as a node is killed | 18, 27, 28 | 29, 33, 24 |

Steal was under 1%, but for 3% in the second sharded rush. So shards cost the main job 0.3 ms at the median, and more in the tail. We first blamed several drivers, and then pacing. Counters showed neither.
Nearly every round has a frame of every shard for every peer, which makes a round about 18 µs longer, and a write passes five or so. Part of the tail was four tables of lanes that each doubled; that has since been mended, and was not measured again.

| Policy | |
|---|---|
| Sharded from the start | Makes the rush worse, as above |
| Shard under load, and go back afterwards | Moving costs more than the 0.3 ms, and a rush that follows its bulk load would run during the move back. Not built |
| **Shard once a node needs it, for good** | A cluster that never does is the same as without shards, in the rush, at rest and on one register |

A node needs it when its engine spends two thirds of 1.5 s in steps of over 0.4 ms, on work that takes many rounds and creates few registers. The last condition leaves out
bulk loads, which end. The price is that a cluster moves its slots at its busiest, and that a benchmark of a few seconds sees only that. `regrid shard` avoids both.

With default settings, three runs of 27 s on the same machine began at 530,000 to 640,000 a second, and from the tenth second or so made **1.37 to 1.65 million**, at a p99 of 63 to 136 ms.
The rush never sharded, and had a p99 of 2.8, 2.9 and 3.1 ms at 38.6 to 38.9 µs. A build that cannot shard had 3.1 ms and 38.3 µs in its one run without steal.

## How many drivers

One worker steps all four for as long as it can, since their frames then share packets. It first went *wide* when steps took 80% of a core. That is the wrong sign: a driver with time to
spare takes more and smaller steps. It now goes by the length of a round without its longest step, which is what other workers could take over. So one hot register never makes it wide.

## Spreading while the cluster runs

This version, and the merge under Loading, have since been [replaced](spreading.md).

An upgraded cluster needed this anyway. A slot moves by the records that it would store, so for consensus it is a restart that loses nothing, and no answer depends on when each node does it. The former engine must
never answer for it again. Nodes tell each other how far they have come, and follow the furthest.

At rest and under light load the first version worked. Under saturation (five nodes of three cores, 32,768 callers, one run each):

| Version | What clients saw |
|---|---|
| Each node moves a stripe every few ms | **Almost nothing was answered for 4 s.** Frames overtook the notice, which queued behind the first shard's backlog, so prepares were dropped and waited out a second. And the fastest node ran ahead |
| Frames wait for earlier notices. A node goes on only once the last slots are served. The owner succeeds itself | 12 s at 40% of the rate. Waits up to 0.87 s, and 1.2 s at the end |
| The carry drops moved slots when their turn comes, not by a search for each (12% of the CPU) | 10 s at 67% of the rate. Waits up to 0.5 s, and 1.1 s at the end |
| The step in which it ends sorts its requests too; two stripes at a time | On four cores, three runs: 7 to 8 s at 60% of the rate, waits up to 0.66 s, and no error |

Only a node that starts a move holds requests back before it, so a write without an id can end as `UNKNOWN`: a chaos run had 13 errors in 38,000 commands.
A node that restarts in those seconds loads its slots spread, and makes the others hurry. Requests may then fail for a second or so.

## Loading

We deleted the merging of tables, since shards load their own slots. One engine then took 1.4 s for 2 million registers on four cores and 1.3 s on two, against 0.54 and 0.8. Loading a stripe of
slots at a time, for the cache's sake, gained about 15% and was dropped. Once one engine had become the rule, the merge came back: the idle engines load their slots, and the first takes them over.

## What the checks found

Three seeds in five have several shards, and half of those spread under faults. The seed also orders their advances and flushes. Four mistakes are planted for shards.

- The parts keep slots by number, so a slot that has moved stays behind as an empty one.
- A campaign that was abandoned for a move still counted toward the limit, until none could start (1 seed in 2,000).
- With a tiny limit on unstored bytes, carried records filled it and yet made no commit.
- By reading: adopting a slot can compact the table under open registers. The simulator's tables are too small for that.

## The cost of a write

A profile of one of five saturated nodes: the table and its prefetches 22%, the kernel 19%, `register` 7%, `paxos` 7%, the front with its parsing 11%, and the driver, transport and `persist` together 3%.
No function but the prefetch has over 3.5%. We expected the next gain from fewer cache lines for each write. It came from huge pages: see [spread.md](spread.md).

Switching variants each second within one run, in thousands a second (five seconds each, with a spread of about 15%):

| Turns of 0.4 ms | 1 ms | 1 ms, and three times the requests in a step | 2 ms | No carry at all |
|--:|--:|--:|--:|--:|
| 1,623 | 1,450 | 1,414 | 1,131 | 1,541 |

A second run, of seven seconds each, gave 819 as it is, 816 with turns of 0.2 ms, and 858 with three times the requests in a step. Larger batches do not clearly pay, and carrying less would gain nothing that can be seen.

## Backpressure for a slow follower: not built

In a closed loop the callers gather at the slowest node, which is why the p99 is six times the median. Every node stores every write, so that node sets the rate either way. Holding the other owners back would
only share the wait out, and in the rush it would slow all clients for one busy node. With shards the p99 is under 90 ms, far from the 400 ms at which refusals begin.
A follower that cannot keep up at all is still left behind only when 64 MiB wait for it.
