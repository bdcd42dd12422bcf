# Two tests failed now and then

**Found by** one run of the CI with a build beside it. Its output was not kept.

## `TestWritesWithShortRepliesNeedNoRoomForValues`

**Cause.** The test waited until the bytes were counted as read, and then counted the requests. A worker lets go of its counters in `End`, and submits the requests only in `Flush`.

**Fix.** `awaitInput` also takes each session's lock, which the worker holds until after `Flush`. The count is still exact. Two more tests that waited in the same way use it.

## `TestEveryWayInReachesTheCoreOnce`

**Cause.** It demands `OK` of 4,800 requests. The core refuses one that has queued for 0.4 s, and gives up on one after 0.8 s, so one stall of the machine fails the test.

**Fix.** The driver's clocks are fields, and the test stops them once the node serves. No deadline can pass.

**Wrong guess.** I first looked for a race in the driver. Neither 150 runs beside each other nor a hundred further rounds of its body showed a failure, nor did twenty under the race detector.

## Failures

| Test | How it was run | Before | After |
|---|---|--:|--:|
| Of the front | `-race -cpu 4`, on one busy core | 65 of 1,000 | 0 of 1,000 |
| Of the node | Frozen for 1 s in every 1.25 | 2 of 6 | 0 of 6 |
| | Three at once, beside other tests | | 0 of 210 |
| | `-race -cpu 4`, on one busy core | | 0 of 12 |

Only the freezes made the node's test fail, so that the CI's failure was such a stall is an inference.
