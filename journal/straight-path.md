# A shorter path for plain reads and writes

## The problem

At the peak the three survivors are 85% busy, and the p99 is a multiple of the driver's round ([short-turns.md](short-turns.md)). The engines and their prefetches are half of that.
The aim was to halve an operation's time in the engine, by a straight path for small registers from which the general cases branch off. **It was missed: the gain is about a tenth, and no such path was found.**

## Method

The old benchmarks had steps of 300 to 3,000 operations, five nodes, and ids without a user. `BenchmarkPeak` in package `engine` has what a survivor meets: three nodes of five, the peak's four kinds of register,
a user in each id, a hot counter that is asked through all nodes, and 15 operations in a shard's step. Its figures are sums over the three engines, and include about 750 instructions of its own.

The machine had 32 virtual cores of a Xeon, a load average of 30, and no counters for `perf`. One binary's time varied by a factor of 1.5. So there are three measures:

| Measure | How |
|---|---|
| Instructions | Callgrind, switched on after a million registers were loaded. A run repeats within 0.3% |
| Time in the rig | Two builds at once on one CPU, with 2 million registers; the ratio of their CPU times in three periods of 1.5 s |
| Time in real nodes | Two clusters of three nodes at once on the same three cores, each with the peak's mix from 2,048 pipelined callers, with credentials; the ratio of the servers' CPU for an operation |

**A real node is slower than the rig.** At 50,000 lone calls a second its steps took 9 µs an operation, for the rig's 3. Those steps were smaller still, and the kernel ran between them. The profile had the same shape.

## Where it goes

Before any change:

| Instructions | A cold write | A cold read | A hot operation | The mix |
|---|--:|--:|--:|--:|
| In all | 23,100 | 9,200 | 8,300 | 14,900 |
| `register` | 4,800 | 1,800 | 1,300 | |
| `table` | 4,300 | 480 | 710 | |
| `paxos` | 2,200 | 410 | 90 | |
| `execute` | 1,900 | 1,700 | 900 | |
| `wire` and `msg` | 1,750 | 310 | 730 | |
| `forward` | 750 | 770 | 830 | |
| Misses of a simulated cache of 1 MB | 83 | 23 | 7 | 43 |

A member takes about 3,300 for an accept. No function has over 3% of a write, and time follows instructions but for the prefetch, which has 11% here as in a real node.

**The roofline.** The least is about 4,000 instructions and 15 lines for a write on five nodes, and perhaps 1,000 and 5 for a read. We are at five to eight times that.
The distance is some 150 functions of 30 to 300 instructions, each of which checks a rule, or converts between two layers' forms. Go passes large structs through memory, and inlines nothing that makes a call and does much else.

## What each change gained

Instructions are those of the mix. Each row is against the one before.

| Change | Instructions | Time |
|---|--:|---|
| A head is read and written in the working copy, and a read leaves the receipts encoded (c96f7921) | 14,906 to 14,264 | |
| An id is decoded once (b0c897d3); a lookup has fewer checks (35a6d70d) | 13,992 | |
| Slots' entries are found without a call (b8580045); a hot key is prefetched once in a group, and three misses that nothing overlapped are prefetched (4906b706) | 13,693 | These three rows together, in the rig: the mix 0.93, 0.94, 0.91; writes 0.92, 0.91, 0.94; reads 0.91 thrice; hot 0.87, 0.88, 0.86 |
| **A lease's end has its slot looked through only if that has bound keys** (71a04696) | The rig releases no lease | The looks were 7% of a real node's steps. All four rows together, in real nodes: 0.91, 0.91, 0.96, 0.94 |
| A walk's stride grows, a panel looks its majorities up, and `dispatch` returns early | 13,880 to 13,710, after others' changes | The mix 0.98, 0.98, 0.97 |

**The largest single waste was not in the rig.** Only a real node's profile showed the tidier busy, though nothing was due for two minutes. A lease knows nothing of the keys that are bound to it, so each release marked its slot as due.
The peak releases 7,700 leases a second, which kept the hand going round all registers as fast as its credit allowed. A slot now remembers that a whole look found no bound key, until one is proposed.
A list of the bound keys would also help slots that have some, but a new owner would have to build it.

## What did not

| Idea | Result |
|---|---|
| Inlining `dense.Map.At` for peers (2100457b, removed in 90f2a751) | It lost 457 instructions, and its one-line callers, now too large to inline, gained 430 |
| Filling an operation's `Env` in place; no prefetch for the lanes that a hot register has just used | 80 instructions, and 1.00, 1.00, 0.99 |
| Huge pages for all of Go's heap, as a wide node has | The mix 0.96, 0.92, 0.94. A join stalls a worker, so that stays as it was |

These were only estimated from the counts, and not built:

| Idea | Most that it could save of the mix | Why not |
|---|--:|---|
| One function for a plain accept, from the frame to the record | 9% | It would repeat the acceptor's rules, and two parts of it [gained nothing](engine-cost.md#what-did-not) |
| Reads of idle slots wait for the poll together, with no round each | 3% | A second kind of barrier in consensus |
| Half the carry | 3% | The file would be 4.25 times the data, and load as much more slowly |
| Slack in a record's cell | 3% | Half of the rig's writes move their record, but mostly because it is the first since the load, and adds a fence |

## What is left

**A step's fixed cost is a fifth of the mix.** With steps four times as large, as if a node had one shard, the mix took 11,712 instructions for 13,685, and 0.89, 0.88 and 0.79 of the time.
That is 39,000 instructions for each step: nine small messages that end, poll and answer its batch, the file's bookkeeping, and the links, of which a real node pays some only once for all shards.
So a driver that gave its shards one batch, one poll and one look at the file would gain more than any change above. Larger steps also overlap more misses.

## A build guided by a profile

a6c2d2ff has a profile of the peak and the script that renews it, and 8a5c8cf5 removes them. Three real nodes on three shared cores took 0.95, 0.95, 0.98 and 0.96 of the CPU at saturation, and 0.97 to 1.00 at a fixed rate.
A profile ages with each change, so it came back only once the release's code was settled, with transfers and pipelined spread writes in it too.

Two clusters of three nodes ran at once on the same cores, with and without a profile. These are the ratios of their CPU for an operation, for two profiles taken half an hour apart:

| Load | The first | The second |
|---|---|---|
| Spread writes | 0.95, 0.98, 0.87 | 0.98, 0.94, 0.87 |
| One register | 0.96, 0.97, 0.93 | 0.89, 0.95, 1.00 |
| Spread transfers | 0.96, 1.04, 1.03 | 0.88, 1.00, 0.94 |
| The peak's lone calls, at a fixed rate | 1.00, 1.01, 0.99 | Not run |

So it gains some 4% where nodes are full, and nothing that shows where the kernel has half of the time. A build with a new profile took 100 to 160 s of CPU. CI makes three such builds, side by side.
