# The unit of a round, and the cost of a spread write

## The problem

With writes spread over two million registers, nearly each was a round of its own slot, with five answers to make, store and count.
A write cost the five engines 14.5 µs, and five nodes of four cores made 241,000 a second. A prototype with no takeovers, moves or recovery took 0.5 µs.

"The rig" is `go test ./internal/server/engine -bench Operations`: five engines on one thread, with no sockets or disk. Cluster runs are
`regrid bench spread` with two cores a node, for 5 to 45 s on a shared host. **Each figure is one run**, and runs differ by 10% or more.

## Options

**A. Answer a frame, and keep the slot as the unit of ballots.** The owner remembers what it asked each peer in a batch. One answer says
yes to all of it, apart from the slots that it names. It is only a compression, so the safety argument does not change.

**B. Make a group of slots with the same members and owner the unit of ballots.** A failover is then a few dozen takeovers, and not 3,277.
But a group must split when the cluster grows or a slot gets hot, and merge again. That is a new kind of reconfiguration, and stored
promises of both released formats would have to be folded into it.

A was built in full (ad0b4fa). B was **not built as a protocol**, and never ran through the simulator. Its best case was measured, by
putting all keys into 20 slots of the new engine, which is what 20 groups would cost if splitting were free:

| The rig, a spread write over five nodes | ns | Disk bytes | Peer bytes |
|---|--:|--:|--:|
| cc079a9, in its first seconds | 14,529 | 757 | |
| A, with the flat table and acknowledged receipts | 7,467 | 489 | 343 |
| The same in 20 slots: the bound for B | 5,102 | | |

We chose A. B would gain at most a third, which reaches no target that A misses, and would put the risk into the one part that must be
right. It is the next step if the other 5 µs are ever removed.

## What each change gained on a cluster

| Two cores a node | Writes a second | CPU µs a write |
|---|--:|--:|
| The new engine, as first built | 578,000 | 11.8 |
| Prefetching what the release of replies needs, and calm routes looked at less often | 612,000 | 11.1 |
| The first bucket inside the slot, and the lane's entry prefetched (1562fba) | 712,000 | 9.5 |
| The last pair again, under steal | 566,000 before, 572,000 after | |

On one machine of eight cores, with all five nodes and the generator on it, cc079a9 made 161,000 a second at 27 µs, the new engine 458,000
at 10 µs, and the prototype 1,450,000 at 2.5 µs. Which thread runs the engine mattered as much as all of these: see [workers.md](workers.md).

## What did not help

| Idea | Result |
|---|---|
| Taking each batch in the order of its slots, so that neighbours share cache lines (a993113, removed in f3796f9) | 628,000 and 577,000 with it; 642,000 and 643,000 without. A step's chunk of 128 requests seldom has two in one slot |
| Profile-guided optimisation | 0 to 4%, within the noise, and a profile to keep up to date |
| Transparent huge pages for the whole process | Nothing. The table's arena already asks for them |

One prefetch did nothing, and the profile blamed the line after it. Go checks a pointer for nil by loading through it, so taking
the address of a field waited for the very miss that the prefetch was to hide.

## Why it is still ten times the prototype

The profile is flat. A write touches, on each of five nodes, the slot, its index, the record, and on the owner also the leader, its
followers, the round, the route and the lane. Each is a cache miss among 16,384 slots, and prefetching hides only part of them. The prototype
has one cell for a register and nothing for a slot.

The engine runs under one lock, so a node tops out at about 1.4 cores, and cores beyond two add little to pipelined writes.

**Shards were not built.** Each would need its own links or a demultiplexer, its own commits or a shared one, and a shared failure
detector. Several nodes on a machine give the same parallelism today, at the price of more packets and syncs; [performance](figures-8df9e75.md)
has that figure. Shards that share links and a file are the next thing to build: they would also shorten the time that a step holds the
node, which sets the p99 on a busy host.

## Small savings in the engine, after 8df9e75

A profile of one busy register blamed the moving of requests between cores, and a study had seen `lane@micros` ids cause fifteen times the catch-ups of other ids.
Two changes were timed with 8,192 callers on one register and four cores a node, in turn, four runs of 3 s each on a quiet machine. Each row is a series of its own.

| Thousands of adds a second | Before | After |
|---|--:|--:|
| Both changes | 692 (670 to 704) | 776 (748 to 796) |
| The second alone, on top of the first | 882 (811 to 903) | 875 (863 to 894) |

1. **Spare no member a change that is only receipts.** A round of a thousand adds has over 16 KiB of receipts, so it went to a bare majority, and the next round that grew
   recalled the others. This is all of the 12%, and it deleted a threshold. With 1,024 callers the rate was the same, and the CPU for an add rose from 5.7 to 6.1 µs.
2. **Prefetch a round's later requests, and do not prefetch an open register again** (df7279a, removed). It had taken 10 to 25% off the engine's time among stub peers. With real ones it gained nothing.

On the shared machine the same three builds ranged from 616,000 to 1,200,000 with no steal, and the first change looked like a loss. Nothing under a factor of two could be seen there.

**Not built: noting a batch's accepts once for all members.** Among stubs it saved 7 to 10% of a node's CPU for spread writes. In the five-engine benchmark the whole of what it
touches, counting answers and copying accepts to links, is 7% of the engines' time. It would add about 190 lines that hold back and drop answers, to the package that is searched exhaustively.
A third of that profile is waiting inside prefetch instructions, for the slot, its index and the record on each of five nodes, which no bookkeeping removes.
