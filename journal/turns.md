# Where a write waits in a turn

## The problem

Since [the hub](links.md), the rush on two cores had a p99 of 7.0, 6.0 and 3.9 ms against ed15fc2's 4.4, 3.8 and 3.5, and `noise` was 1 ms worse. The CPU was about the same, so I looked for an added turn or wait. **There is none.**

## Method

A 32-core virtual machine that ran nothing else, by `scripts/figures.sh`. Both builds had timers at each stage, and variants were switched each second within a run (3357a8e3 has the timers and most of the losers, and ff1efd5f removes them). A variant's figure is the median of its
two to four seconds, so trust nothing under a tenth from one run. Steal was under 0.4%, unless stated. Waits are in ms. Profiles are from four cores of a shared machine.

| `rush-2`, three runs in turn | ed15fc2 | 664a11cf |
|---|---|---|
| p50; p99 | 2.4, 2.4, 2.3; 4.2, 3.8, 3.7 | 3.3, 3.3, 3.2; 6.8, 5.9, 5.9 |
| A request's mean time in the node | 2.1, 1.9, 1.8 | 2.6, 2.7, 2.6 |
| From one of the driver's turns to the next | 0.38, 0.37, 0.34 | 0.50, 0.50, 0.49 |
| Of that, the round of steps | 0.12, 0.11, 0.10 | 0.18, 0.18, 0.17 |
| A commit, up to the step that sees it | 0.44, 0.44, 0.42 | 0.47, 0.47, 0.45 |

**A request takes 5.3 turns in both, and the turns are longer.** The driver of a pair never rests. So a turn lasts F/(1-u), where F is what every turn costs and u the share of the core that requests take.
From runs with more and fewer rounds, I estimate F at 155 µs before and 190 now, and u at 0.52 and 0.58. Each shard adds about 16 µs of cold code, and the hub 20. The front's admission, counters and news add to u.
A dearer turn makes for fewer of them, which hides it from the CPU figure. The profile has no one place.

## What was kept

| Change | By itself |
|---|---|
| Look at the disk again after the round | A commit is seen after 0.50 ms, not 0.57. The p50 moved by -0.26, +0.08 and +0.04 |
| Look at the links again just before it | -0.24, +0.33, +0.22 |
| Write frames before the commit starts | They wait for 2 µs, not 80. But +0.24, +0.49, +0.41, since they had used up the driver's time for replies |
| The driver leaves replies to the helper | -0.37, -0.30, -0.02, for 2.3 µs more CPU |
| **Those four together** | **-1.07, -0.85, -0.58** |
| The last in a milder form: a third of a gap for a half, and no more sockets in hand than fit | Against a flat 50 µs: 0, -0.35, -0.25, and 0.6 µs less |
| **Other workers step the free shards while a round is stalled** | `noise`, p99: 12.5, 10.4, 10.8 became **9.0, 9.0, 8.0**, for 0.4 to 2 µs. ed15fc2 had 8.4 and 8.2, and 10.0 with 4% of steal |
| Reports run between a shard's steps | Each second's scan had stopped all shards 32 times in a row, on all nodes at once. A lone node now stops 11 times a second. `alone-16` had a p99 of 25 before and 17 after, in one run each |
| A wide step takes requests for 1 ms, not 0.5 | `spread-4`: 1.10, 1.08 and 1.07 times the rate, and a p99 of 45, 32, 40 for 76, 39, 55. With 2 ms: 1.09 and 0.93 |
| A hot register's lanes are fetched in groups as it is sealed | Under a backlog its step took 0.31 µs a write for 0.42, in one profile each, which includes keeping the replies' buffer |
| A chunk of requests counts each write of a run | One of 128 runs took 4 ms, so a hot register's writes moved as one convoy. Under a backlog the owner answered 1.76 million a second before, and 2.11 after, in one run each |
| A parsed command is copied less often | 0.80, 0.77 and 0.73 of the parser's time, with both builds on one CPU at once |
| Packs go several at a time; a request's buffers are fetched with it; a short list of owners for clients' news; no garbage in the hub; the helper is called before the commit | Each was 1 to 3% of a round's profile. None was timed by itself |

Shortening one wait only gave the driver more time for replies, and so a longer turn. That is why [earlier trials](pair.md#cpu-can-be-bought-with-waiting) of single changes had shown nothing.

The stand-in first kept a node from going wide: it held the other shard, so the driver's rounds looked short. A shard's time now counts whoever steps it.

## What did not help

| Idea | Result |
|---|---|
| Start a commit before the round | The p50 rose by 0.1 to 0.6. The round's own records then miss it |
| No gaps | 0.1 to 0.4 less, for 0.8 µs |
| Skip the guard against reverts and the look at the heap | 1 µs a round and 6 µs every 2 ms. Nothing to see |
| Hand replies on after each shard; let the helper read sooner | The same waits, for 0.7 to 1.5 µs |
| The driver writes in proportion to the helper's queue | About 0.2 less in five runs, for 1.1 µs. That only trades CPU for waiting |
| Stand apart from a load of 1.5 cores | `noise`: 0.3 less at the median, the same p99, and 3 µs more |
| Join huge pages in the rush | Under 5% of the steps, and the joins took up to 25 ms |
| Schedule a deep pipeline's replies every 2.5 ms | As many writes in `reads-1`, since each read sends what is ready. In `spread-4` all writes to clients are 5% of the CPU |
| Take a step's requests in the order of their slots | `spread-4`: 1.10 and 0.96 |
| Profile-guided optimisation, again | 0.99, 0.95 and 0.95 of a cluster's CPU. Each cold build would take 100 s of CPU more |

## Receipts in a table of lanes cannot give twice Valkey

A throwaway build that ignores ids made 2.39 million spread writes a second at 7.5 µs, in one run, beside 1.67 to 1.94 at 9.5 to 10.9. The generator's repeats then ran twice, and it said so.
That is 1.8 times the 1.32 million that [Valkey had](engine-cost.md#where-the-targets-stand), with receipts for free. A table has costs of its own, and a transaction's undo needs the receipts in the key's state. It was not built.

**The roofline.** Twice Valkey leaves 7.0 µs of the 18.5 cores that the nodes use. A write takes 9.1: 6.4 in steps, 1.0 in writes to sockets and the disk, and the rest in reading and the front.
Each of the four other members takes about 1.0 µs, a third of it waiting for memory. The two beyond the majority could skip states only if they lagged by seconds, since a register is written once a second.
That would save at most a fifth, and a failover would have to catch them up first. So the target needs both that and free receipts.

## Where the rows stand

| Row | Runs | Seen | Target |
|---|---|---|---|
| `rush-2`, p50; p99 | 12 s, in turn. Two thirds of this build's seconds had a losing variant | 2.8, 2.6; **5.4, 4.9**. A third run, with 11% of steal, fell behind: 1,565 | **Still worse** than ed15fc2's 2.5, 1.8; 4.4, 3.3, and 7.6 with 1.7% of steal |
| `noise`, p99 | Above | 9.0, 9.0, 8.0 | Level with ed15fc2. The median is 0.4 higher, and the CPU 2 µs |
| `single`, p50; `idle`, % of a core | Three nodes on the shared machine, in turn | 0.33, 0.36, 0.33; 3.0, 3.1, 3.4 | ed15fc2: 0.33, 0.31, 0.34; 5.4, 3.8, 4.0 |
| `spread-4`, millions a second | 9 s, with variants | 1.96, 2.02 | Missed: 1.5 times Valkey's earlier runs, and not 2 |
| `spread-held` | One, with 6.7% of steal | 1.78, and 2.09 in the 30 s past the retry window. The largest node grew from 498 MB to 578 | It holds |
| `hot-2m`, p99 (the generator's lag) | 4 s | 1,270 (18), **6.7** (4.1), 36 (8.0) | 10: met in one of three. The owner has about a tenth to spare |
| `stepped`, p99 | One, 2 s a step | 3.5, 3.8, 5.2, 6.8, 8.2, 16.8 | 10: missed at 2.5 million |
| `alone-4`; `alone-8`; `alone-16`, millions | One each | 1.15; 1.81; 2.73 | Missed: 1.6 and 2.4 times, for 1.7 and 3. A write costs 3.4, 4.1 and 5.4 µs |
| `reads-1`, µs | Two | 2.4, and 4.3 while the generator was slower by as much | Missed: 1.5 |
| `rush-750` | One | 650,000 answered. The generator's own lag was 516 | Missed |

## Left to try

- **Fill new extents ahead, in small pieces.** While a file grows, a commit writes a whole megabyte 20 times a second on each node, and all five share the disk. Leaving that out moved the p99 by -0.4, -0.4 and +0.1, though every commit then took 0.2 ms longer.
- **One batch and one poll for a round**, not for each shard. With two shards, a round handles 32 small messages where ed15fc2 had 12. [One shard](hands.md#what-did-not-help) has since gained nothing.
