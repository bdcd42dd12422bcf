# Loading a file stripe by stripe

## The problem

A node with 20 million keys listened 10 to 12 s after its start on one core. The aim was 3 s on four.

Those keys have 0.8 GB, and just after they are made the file has little more: ed15fc2 loads that in 2.7 to 3.6 s on four cores. But under steady writes the window grows to 2.6 GB, since the watermark [lags](carry.md) by 96 bytes for each record.
All figures here are for a window of 1.95 GB, about 55 million records, after 31 million random rewrites. Three seconds of four cores are then 220 ns a record.

A profile of ed15fc2 had 27 s of CPU:

| Where | Seconds |
|---|--:|
| Prefetches of the index and the records, which wait for the TLB | 5.0 |
| A miss on the slot's own state, which nothing prefetched | 3.3 |
| Sorting the records among the shards, **on one goroutine** | 3.4 |
| Decoding them again, in the shards | 2.5 |
| Reads, and first touches of the table's pages | 2.4 |

## What was tried

Single runs on a busy host, on which ed15fc2 took 7.8 to 9.9 s. Each includes the ones above it.

| Change | Seconds | CPU |
|---|--:|--:|
| One goroutine sorts into 256 lists, one for each stripe of 64 slots; the slot is prefetched | 6.6 | 19 |
| All cores sort a batch, and then all load it | 6.1 to 6.9 | 18 to 21 |
| The sort only finds where a record ends (`PlainSize`) | 5.9 | 18 |
| The next batch is sorted while the last is loaded | 4.8 to 5.5 | 15 to 18 |
| A counting sort into one buffer | 4.9 to 5.6 | 16 to 18 |

A stripe's records touch about 1,300 pages, which the TLB holds, so the prefetches fell from 5.0 s to 0.6. Nothing depends on the number of shards.

- **Skipping fields through `wire.Reader` gained nothing** over reading them: its position lives in memory, and each field waits for the last. The same skip on a local index took a third less.
  A first version also copied the reader, which stalled on the store before it, and cost a second more.
- **The lists left garbage**, and no limit is set on Go's heap until the node runs. `TestAFullNodeRestartsWithinItsBudget` saw 192 MiB of 160. Hence the counting sort, whose three buffers take a 32nd of the budget.

## Result

**The aim is missed.** In turn with ed15fc2, on four cores of a host whose load was near 60, a node listened after 5.5, 5.2 and 5.1 s, against 9.1, 7.5 and 6.9.
It used 16 to 17 s of CPU against 23 to 30, and 130 MB more at its peak.

## On a quiet machine

The file had 3 GB, after 14 s of writes with ids. Each pair was timed in turn.

| Change | Without, s | With |
|---|---|---|
| The next batch is read during the sort, the extents' first blocks 64 at a time, and the sort prefetches (6ceb532a) | 4.04, 3.68, 3.69 | 3.59, 3.70, 3.68 |
| In place of the first of those, **each shard loads at its own pace**, up to two batches ahead | 3.75, 3.32, 3.20 | 3.55, 3.07, 2.97 |

I had taken the reads for the narrow place, since a fifth of the cores' time was idle. But that disk gave 8 GB/s. The shards were waiting for each other after every batch.
**That is still just over the aim.** The work is 11 to 12 s of CPU, so only fewer records would bring much more.

## What is left

- First touches of 1.4 GB took 3.3 s of CPU on this virtual machine, and are made by one thread.
- Two thirds of the records are replaced by later ones. A shorter lag would load faster, and cost the rush more bytes on disk.
- One large hash tag loads on one core.
