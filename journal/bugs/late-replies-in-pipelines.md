# Replies were late in pipelines, and refusals slow

Part of rows 3, 53 and 54. [late-replies.md](../late-replies.md) has the traces, the causes and what is left.

| Script, by a tester (a model) | Cause | Test |
|---|---|---|
| `watch-restarts-the-second` | `WATCH` and `SCAN` began their deadline when the commands ahead had ended | `TestAJobAndTheCommandsBehindItKeepTheirDeadlines` |
| `one-core-node-hangs-with-its-disk` | The only worker blocked in `io_submit`; a stand-in now takes turns meanwhile | `TestAnOnlyWorkerThatBlocksHasAStandIn` |
| `subscriber-closed-late` | The 3 s counted from the end of the first failed read; see [watches.md](../watches.md#how-long-silence-can-last) | `TestPatienceCountsFromTheLastAnswer` |

All three scripts passed once that work was brought over. The stand-in costs one waking in 10 ms on a node of one core.
