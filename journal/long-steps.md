# Long steps in a steady load

## The problem

On a quiet machine the peak had single steps of 8 to 20 ms, and in the promo all five nodes stalled together for about 9 ms at each 2 MB of growth.

## Method

The machine was shared, so nothing here goes by the time on the wall. Five engines ran 1.4 million writes on 2 million registers, 15 a step at each owner, and each call noted its thread's CPU time.
Three real nodes ran the peak at 30,000 a second under `perf`, and a script looked for runs of samples of one thread within one function.

| An engine's call, in ms of CPU | Median | p99 | Longest |
|---|--:|--:|--:|
| Taking a frame in | 0.02 | 0.08 | 0.85 |
| Running requests | 0.08 | 0.20 | 0.68 |
| Ending a step, with tidying and the carry | 0.06 | 0.38 | 1.5 |
| A tick | 0.04 | 0.66 | 0.89 |
| A step of compaction | 0.59 | 0.76 | 0.81 |

**So no walk and no growth of an index makes a step of 8 ms**, which had been the guess. What is that long is the kernel's work on pages.

## What changed

| Cause | Now | Gain by itself |
|---|---|---|
| An arena had an eighth more made ready, rounded down, so one under 16 MB touched each huge page in a step. So did one that went from slow growth to fast. | A page that was not made ready begins small. At least one is made ready, once the last is half full. | A spike of small pages left 0 to 6 steps over 5 ms in the promo, for 9 to 27. This form was not timed alone. |
| Two pages within 50 ms counted as fast growth, for which a thread touches up to eight huge pages on a worker's CPU. But shards that grow evenly need a page at the same time. | Growth is fast only once it is 16 pages ahead of that rate. | Read from the code, and shown by a test. Not timed. |
| A record that gains a receipt leaves a hole, so a steady load compacts. All shards do so at the same ticks, and four took 2.4 ms of every 5 from one driver. | They share one step, unless the node holds half of its limit. | A quarter as long, for four times as many ticks. |
| The table of lanes doubled a segment for each full bucket. | A full bucket spills into its neighbour. | For 44,000 lanes 3.9 MiB a shard, for 5.5; for 60,000, 4.9 for 8.2. Garbage falls alike. Of 200,000 lanes it forgets 73, and not 1,271. |

## What did not help

A walk fetches up to 96 places of the index ahead, and the carry of a small step uses few of them. Beginning with 8 or 16 took 0.99 and 1.00 of the engines' time, in turns of 1,000 writes within one process.

## What is left

- Under fast growth a step can still reach a page before the thread that makes it ready. To begin it small then would gain nothing, since that advice waits for the thread's lock on the mappings.
- A node that is wide [joins its small pages](spread.md#pages), which stops a worker for up to 10 ms.
- Small pages are touched in steps too, which was 2% of their time while records grew.
