# The cost of a spread write, after shards

## The problem

Five sharded nodes of four cores made 1.4 to 1.65 million spread writes a second, at 11 µs each. Twice Valkey needs under 8. The profile was flat, and
[shards.md](shards.md) expected the next gain from fewer cache lines for each slot, or from groups of slots as the unit of ballots.

**That guess was wrong.** The cost was in the number of *pages* touched, and most of the table had lost its huge ones. The protocol did not change.

## Method

The machine has no hardware counters, and one binary's speed swung by a factor of three. So variants of the five-engine benchmark ran **at the same time on one CPU**, and each
reported its CPU time for a write. The same binary twice gave ratios of 0.997 to 1.016. It was cut to one shard's size: 400,000 registers in 4,096 slots, and 400 writes a step.
Each ratio is one such run of 8 to 14 s.

The benchmark's lanes were multiples of the constant by which the owner hashes them, so 17 shared a bucket of 7, and receipts piled up. That was found late (d2b1de8). Rows marked † had the flaw on both sides.

## Pages

In a small C program, with 32 fetches under way among 512 MB, one cache line took 18 ns, two neighbours 24 and four 34. A prefetch also holds the processor up until its page is found:
the same fetches, one set between each two pieces of work, took 1.5 to 1.8 times as long as in groups.

A saturated node had 60 of its 390 MB in huge pages. An arena that grows slowly gets small ones, for the rush's tail ([rush.md](rush.md)), and each of four shards grew at a quarter of the node's rate.

| Change | Huge pages on a node | Gain |
|---|--:|---|
| Judge growth by the whole process (824cab7) | 215 of 370 MB | 0.87 of the engines' time †, from a fifth of the arena to all of it |
| **Join small pages while the driver is wide** (060f840) | 345 to 375 of 400 | A further 0.84 †, for Go's heap, where slots, leaders and lanes lie |

| Five nodes of three cores, in turn: thousands a second (CPU µs a write) | | | |
|---|--:|--:|--:|
| Without joining | 1,374 (9.9) | 1,148 (11.6) | 1,116 (12.0) |
| With it | 1,407 (9.3) | 1,319 (10.0) | 1,308 (10.2) |

Two more runs with it made 1,723 (7.8), and 496 (13.9) while other programs took half of the CPUs.

| How to get them | |
|---|---|
| Advise Go's heap from the start | Idle nodes pay in memory, and the rush in first touches. It had been built and deleted before |
| Wait for the kernel to join them | It does 1.6 MB a second, for the whole machine |
| `MADV_COLLAPSE` from a goroutine | A join took up to 20 ms, in which its pages cannot be used. Touching and freeing a spare huge page first left 22 of 200 joins over 2 ms, against 151. But the thread took a worker's CPU in mid-step: slots changed owner in 5 of 7 runs, and in neither of two without it |
| **The same on a worker, between its steps** (77f8a60) | The others step its shards meanwhile. Slots changed owner in 1 of 5 runs, and in 2 of 3 with no joining at all |

A node that never goes wide, as in the rush, joins nothing. Those changes of owner are mostly false suspicions under saturation, which 628a130 has too.

## What else gained

| Change | Spread | UUIDs | The rush |
|---|--:|--:|--:|
| Seal a register that takes one operation within the next dozen, so that a few working copies serve all. A second operation keeps it open | 0.90 † | | |
| Look through a slot only when a change may be due, not 2 s after every write. That was 2% of a node's profile | 1.00 † | | |
| Prefetch an answer's leaders 16 at a time, not one for each question | 0.98 † | | 0.98 † with the next |
| Give freed cells back to their spans 16 at a time | 0.99 † | | |
| Search a large set of parts from where the last search ended | | | 0.97 † |
| A record with parts keeps its cell down to a third | | 0.94 | |
| Decode an accept once, and fetch its set of parts only if it changes | 0.975 † | 0.96 | |
| **All of these, with the same pages on both sides** | **0.89** | **0.85** | **0.88** |

One register was unchanged (1.02). The second row flatters a short rush: once receipts begin to age out, most slots are due every 2 s again.

## What did not

| Idea | Result |
|---|---|
| A pipeline, in which later groups' prefetches go between the handling of earlier ones (e73feef, removed in d749004) | The C program promised a quarter. With groups of 8, 16 and 32: 1.04, 1.02 and 1.04 †, and no better once all pages were huge. With the slot's prefetch inside the decoding loop, 1.15 |
| A slot in three cache lines, not four (cff52c3, removed in 6e5106a) | 0.99 and 1.01. With a lookup window of 4 links too, 1.00 and 0.975 |
| A lane in one cache line, not three (e450d99, removed in 3433259) | 1.08 as committed. With the mistake below mended: 1.00, and 0.99 for the rush and for one register |
| Prefetching a pack's lanes, which [runs.md](runs.md) had tried for one register | 1.05 † in the rush |
| Keeping 1,024 freed cells, not 32 | 1.03 † |
| Profile-guided optimisation | 0.99 †. So shaving calls off the decoder was not tried |

Both new layouts first lost 8 to 10%, to the mistake that [rounds.md](rounds.md) records: Go checks a pointer for nil by loading its first byte. **The line that is prefetched must be the object's first.**

Groups of slots were not built. With all keys in 20 slots the old engines took 0.77 of their time, and huge pages for the heap alone gave 0.84.

## Two cores

Only nodes of three cores or more sharded themselves, on the guess that two leave no time beside the sockets. That holds for the rush, but not for pipelined writes. Five nodes of two cores, 16,384 callers, in turn:

| Thousands a second (CPU µs a write) | | | |
|---|--:|--:|--:|
| One engine | 811 (9.6) | 787 (9.6) | 815 (9.3) |
| Four shards | 1,064 (8.5) | 1,045 (8.6) | 1,306 (6.7) |

So a node of two cores now asks for shards too, but only while its sockets take less time than its engine. With default settings, two runs then made 1,054 and 1,055.
The rush on two cores stayed with one engine in two runs that overloaded it on a busy host, one of them with a node killed.

## Where the targets stand

Five nodes of four cores and 2 million registers, sharded beforehand, on a 32-core virtual machine. Builds ran in turn for 7 s, after 5 s (9 for UUIDs), and every answer was checked.
Each cell is thousands a second, CPU µs a write, and steal. "After" has other work of the same days in it.

| | | | |
|---|--:|--:|--:|
| Spread, 628a130 | 1,212; 14.7; 1.7% | 1,246; 14.3; 2.7% | 1,421; 12.7; 2.4% |
| Spread, after (6e5106a) | 1,360; 12.7; 8.5% | 1,692; 10.8; 0.8% | **1,888; 9.8; 0%** |
| UUIDs, 628a130 | 538; 29.0; 4.8% | 865; 20.1; 1.7% | 850; 20.3; 0.7% |
| UUIDs, after | 730; 21.8; 7.2% | 852; 19.2; 5.8% | 1,010; 16.8; 0% |

| Target | Result with default settings, one run each | |
|---|---|---|
| Spread, 2.4 million | 1.79 million for 45 s, the move into shards included, at a p99 of 71 ms and 10.1 µs. An earlier run of 60 s under 21% steal made 1.2 million, with 200,000 refusals | Missed |
| On two cores, 2 million | 1.27 million for 10 s, at 43 ms and 7.6 µs | Missed |
| 500 disk bytes a write | 403 to 438 in those runs | Met |
| UUIDs, 1 million for 150 s | 717,000, at 75 ms and 17.8 µs, in 4.7 GB a node. An earlier run under 16% steal made 543,000 | Missed |
| One register, 2 million at a p99 of 10 ms | On schedules of 1.2, 1.5, 1.8 and 2 million: 13.6, 9.9, 12.9 and 206 ms, of which the generator's lag was 3.5 to 10 | Missed |
| Scripts, 200,000 | 245,000 and 415,000 on two cores, on two machines | Met, as before |

With UUIDs the one disk of all five nodes sets the rate. While it took 1.1 to 1.4 GB a second, at 0.3 ms a write, they made about a million, also after the window had passed. For half of the run
its writes took 1 to 3.4 ms, and they made 320,000 to 530,000 with most of their cores idle. The first run's fall to 120,000 began at 120 s, so we first suspected the ageing of receipts. A write takes 1,340 bytes
of disk, about half of it carried packs, which is the thing to cut next. A disk for each node was not tried.

What is left of a spread write is flat again: the kernel 22%, waiting in prefetches 12%, the table 9%, the front 9%, and 6% each for `paxos`, `register` and `execute`. On one register a sixth of the
step is cache misses on lanes, as receipts are packed and dropped.
