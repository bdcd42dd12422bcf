# An outage by stalled disks counted toward the retry window

**Found by** a tester, which was a model, in its check of a record against every promise. 80ced39 has it too.

**How it showed.** The disks of three of five nodes stalled for two windows. Afterwards 78 of 200 repeats got `IDEXPIRED`, though only 2.5 s of a window of 8 had passed outside the outage. No id ran twice.

**Cause.** Receipts age while their slot has an owner that is heard. An owner steps down once a write is stuck, and an idle slot has none.

**Fix.** While a disk is stalled, each engine looks at its slots four times a second. Where no majority could store a write, the slot's served time stands still (`engine/stalls.go`).

| Not built | Why |
|---|---|
| Have the owner step down | Idle slots would stop answering reads, and a short stall of shared storage would cost a takeover of every slot. |
| Stop the node's clock for all slots | One hung disk would keep all receipts for good. |
| Take the stalled time off afterwards | Served time would run backward, and ages are unsigned. |

**Test.** `TestReceiptsAgeOnlyWhileAMajorityOfDisksWorks`, with a planted mistake. The exhaustive search has no clocks, so it cannot show this. The script now gives 0 of 200.

**Cost.** Receipts take their memory for as much longer as the stall lasts.

## What is left

The first second of each commit still counts, since only then is a disk called stalled. Another tester, a model too, made three of five disks take 1.3 to 2.5 s for every commit. Nearly all writes failed,
and 78 to 147 of 200 repeats then got `IDEXPIRED`, where 80ced39 gave 198. That is `test/known/bugs/slow-disks-use-up-the-window.sh`.

No fix was built. Peers also hear that a disk is slow, but it is so after one commit of 40 ms, and a cluster on such disks would keep its receipts until its memory was full. A word between the two needs a new flag in each frame.
