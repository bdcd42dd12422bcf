# Prefetching in bursts, and a shard for each worker

## The problem

At the peak a survivor spent 27% of its CPU in its engines' steps and its hub, and `prefetch.lines` alone had a fifth of that. The aim was a third less.
**It was missed: the changes here gain about an eighth**, and huge pages for Go's heap would gain as much again. [straight-path.md](straight-path.md) has the earlier tries.

## Method

The machine had 32 virtual cores of an AMD EPYC, all in use, and no counters for `perf`. A load that missed every cache took 270 ns, and one build's time varied by a factor of two.
So two builds of `BenchmarkPeak`'s mix ran at once on one CPU, with 2 million registers, and did the same work. A figure is the ratio of their CPU times, on each of three CPUs. A build against itself had 0.99, 1.01 and 1.01.

Two real clusters at once on three cores were too noisy to show a few percent: their steps adapt to the time that is left, and a lap of the tidier took up to 14% of one's steps and none of the other's.
With the bursts and the rounds' replies, and three smaller changes that were dropped, their steps took 1.01, 0.96, 0.93, 1.10 and 0.95 against the rest of the node. **So these gains are shown in the rig only.**

## Why a prefetch stalls

Nearly all samples lay on the first `PREFETCHT0` for each record, and none on those for its further lines. A prefetch that misses the TLB does not retire until the page is found.
In a loop in C over small pages, four lines cost 20 to 30 ns if sixteen such prefetches came together, and 150 to 220 ns if each had 700 instructions behind it. Over huge pages both cost under 20. The hint made little difference.

So the cost goes by pages, and not by lines, and misses overlap only if the prefetches lie close together. Our loops had 50 to 200 instructions between them.
A `prefetch.List` now gathers a step's addresses, and one loop of five instructions asks for them. Each such step then costs about one miss, or 0.7% of a shard's step.

## What each change gained

| Change | The mix |
|---|---|
| Bursts for a group's index and records, and for walks | 0.97, 0.95, 0.95 |
| … and for slots, routes, leaders, lanes and replies | 0.99, 0.98, 0.99 |
| A burst for the arena's views, which had been plain loads between the index and the record | 0.98, 0.97, 0.97 |
| The same for the list of the lanes' pages | 0.98, 0.99, 0.98 |
| A round holds a reply of 56 bytes, and not 16 | Not shown in the rig. In real nodes, samples in handing replies back: 0.92, 0.91, 0.85 |
| A pack's lanes are prefetched in a hot register's index | With plain ids, which need that index: 0.98, 0.98, 0.99 |
| **All of those** | **0.93, 0.89, 0.92** |
| Three shards for three workers, as steps a third larger | 0.97, 0.95, 0.96 |

The same, but for the shards, took 0.92 thrice in `BenchmarkOperations`' rush, and 0.90, 0.92 and 0.89 for spread writes. One register took 1.01, 1.02 and 0.99.

**The number of shards had been a power of two.** So a node of three cores had four, and its first worker stepped half of all slots. What that imbalance cost the tail was not measured.

## What did not

| Idea | Result |
|---|---|
| A list for the lanes of a pack that may be dropped | One register took 1.01 to 1.02 with it, and the mix 1.00. Most of those searches end at the first receipt |
| Prefetching a step's inputs and messages, which another core has written, and a slot's earlier tenures | 0.99, 1.00, 1.00, together with the rounds' replies and an early form of the lanes' pages. Both have about 1% of a real survivor's steps, but the rig has one core and no such tenures |

**Wrong guesses.** I expected fewer lines to help, and then that prefetches spread among the work would hide their misses. The loop in C showed the opposite.
And the fixes since 1646c02a added next to nothing here: `trimSpares` does not show in a profile.

## What is left

**Huge pages for Go's heap.** One `memory.Joiner.Join` before the load took the mix to 0.88, 0.87 and 0.87 before these changes, and 0.89, 0.88 and 0.87 after the bursts. With it and all of the above, the mix takes 0.76, 0.71 and 0.76.
At fd9a1294 a node [joined its pages](spread.md) only while its steps took a core and a half and nothing was changing hands, which a survivor's do not.

A step still waits for about twenty bursts in a row: five for its messages, five for its requests, and four for each batch of replies. Giving the engine a step's requests together with its messages would save a quarter of those.
The rest is flat. No other line has over 1%.
