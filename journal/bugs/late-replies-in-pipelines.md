# Replies were late in pipelines, and refusals slow

Part of rows 3, 53 and 54. [late-replies.md](../late-replies.md) has the traces, the causes and what is left.

| Script, by a tester (a model) | Cause | Test |
|---|---|---|
| `watch-restarts-the-second` | `WATCH` and `SCAN` began their deadline when the commands ahead had ended | `TestAJobAndTheCommandsBehindItKeepTheirDeadlines` |
| `one-core-node-hangs-with-its-disk` | The only worker blocked in `io_submit`; a stand-in now takes turns meanwhile | `TestAnOnlyWorkerThatBlocksHasAStandIn` |
| `subscriber-closed-late` | The 3 s counted from the end of the first failed read; see [watches.md](../watches.md#how-long-silence-can-last) | `TestPatienceCountsFromTheLastAnswer` |

All three scripts passed once that work was brought over. The stand-in costs one waking in 10 ms on a node of one core.

## Failing a run on late replies

`regrid chaos` only counted them. It now fails if one was late while nothing was *starved*: every 250 ms it reads how long each of its processes waited for a CPU, what the host stole, and how late it woke itself.
A fifth of the time, which is what a node leaves for the way in and out, counts as starved. So does a kernel that does not say. With `--addr` it knows nothing of the nodes' machines, and only counts.
The project's tests do not go by this verdict, since it is a measurement. `TestWhatCountsAsStarved` and `TestOnlyAWaitWithoutStarvationIsHeldAgainstTheServer` check its parts.

The idle share of the CPUs would have been simpler to read, but says nothing of a node that is pinned to one of them. [Large reads](large-reads-outlast-the-second.md) can still be late.

On three cores nearly every sample was starved, so a node that was stopped from outside for 1.5 s did not fail the run. It did with a build that had the limit lifted. No run has been made on a machine with cores to spare.
