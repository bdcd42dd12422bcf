# A herd on one large value was refused

Found by a tester (a model). **Mostly mended: on starved cores some are still refused.**

**How it showed.** 3,000 clients on three nodes each read one value of 64 KB at the same moment. Up to 60% got `TRYAGAIN`, and of 10,000, over 80%.

**Cause.** The owner copied the value for each read, and sent each copy on its own, a window of 4 MB at a time. What had waited 400 ms was refused.

**Fix.** `engine/forward/share.go`. A read that directly follows the same read in its slot's queue, in the same batch, takes a ticket but is not sent, and gets that try's outcome. So the rules for order and resending did not change, nor did the wire.

| Who shares | Refused, of 3,000; three nodes and the clients on four cores of a busy host |
|---|---|
| Nobody | 1,776, 1,697 |
| Reads in a slot whose last reply was large | 2,072, 241, 1,590. The whole herd has been sent before the first reply comes. |
| All but those of a key whose last reply was small | 0, 0, 0, and none of 10,000 |
| **The same, at most 32 to a try** | None in 11 runs of 15, and none of 10,000 in one; 111, 246, 848 and 1,805 in the others |

Small values do not share because their owner counts reads to find hot slots. The bound is the room for requests over the owner's window, so 2 on the smallest nodes. Without it, one reply of 1 MiB could become gigabytes of copies in one step.
We did not find out whether the bound or the host's load caused the four bad runs.

**A trace.** In one run of the script, with a build that printed each refusal, 2,409 of 30,000 reads were refused. The only source was the owner's backlog, where 548 tries had waited out their time. Admission and the limits on memory refused none.
So the refused tries stood for four reads each on average, and not 32. The owner's own clients may be those that share too little. That has not been checked, and no fix was tried.

**What is left.** Each client still gets a copy of its own in Go's heap, which is a fifth of the node's time in the herd. Replies could share one buffer, as those of watches do.

**Tests.** `TestACrowdSharesOneTryThroughAFailover`, `TestAReadSharesNoTryThatCouldMissAWrite` with its planted mistake, and the rest of `share_test.go`.
