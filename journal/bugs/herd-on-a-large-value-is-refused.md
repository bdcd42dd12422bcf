# A herd on one large value was refused

Found by a tester (a model). **Mended, in two steps.**

**How it showed.** 3,000 clients on three nodes each read one value of 64 KB at the same moment. Up to 60% got `TRYAGAIN`, and of 10,000, over 80%.

**Cause.** The owner copied the value for each read, and sent each copy on its own, a window of 4 MB at a time. What had waited 400 ms was refused.

**The first fix.** `engine/forward/share.go`. A read that directly follows the same read in its slot's queue, in the same batch, takes a ticket but is not sent, and gets that try's outcome. So the rules for order and resending did not change, nor did the wire.

| Who shares | Refused, of 3,000; three nodes and the clients on four cores of a busy host |
|---|---|
| Nobody | 1,776, 1,697 |
| Reads in a slot whose last reply was large | 2,072, 241, 1,590. The whole herd has been sent before the first reply comes. |
| All but those of a key whose last reply was small | 0, 0, 0, and none of 10,000 |
| **The same, at most 32 to a try** | None in 11 runs of 15, and none of 10,000 in one; 111, 246, 848 and 1,805 in the others |

Small values do not share because their owner counts reads to find hot slots. The bound is the room for requests over the owner's window, so 2 on the smallest nodes. Without it, one reply of 1 MiB could become gigabytes of copies in one step.
We did not find out whether the bound or the host's load caused the four bad runs.

**What that left.** Three nodes on one core, beside two busy loops, still refused 86 to 3,263 of 30,000 reads in six runs of seven. In three, a build printed the refusals of the owner's backlog, where tries had waited out their time.
Clients that send one after another reach a node a few to a batch, so the herds still made 2,900 to 4,500 tries. In two runs those waited for a jammed lane, and in one mostly for their part of a step.
The earlier guess, that only the owner's own clients shared too little, was wrong: most tries came from the other nodes.

**The second fix** shares where the queue is, so the longer a herd has waited, the less it costs.

| Where | What |
|---|---|
| The owner, `execute/echo.go` | A read whose turn comes right after the same read, in one batch, does not run. It awaits the same reply, for up to half of `WaitingBytes` in copies. |
| The link | `msg.AnsweredAll` carries that reply once, with the further tickets. Release 6 cannot read it, so until the finish only the owner's own clients share. |
| The client's node | Requests share one copy of the reply, and one of its RESP. A slow reader's backlog counts that once for all, as it does a watch's. |

Holding reads back at the forwarder until the try before them is answered would have needed no new message. It was not built, since it doubles the wait on a long link.

The script then had no error in ten runs of ten. In four more, a herd took 0.13 to 0.26 s, against 0.31 to 0.82, and a node's peak memory was 160 MiB, against 310.

**Cost.** One more outcome in protocol 7. A script's reply is never shared, since it may draw random numbers.

**Tests.** `TestAHerdThatTricklesInIsServed` fails without the echoes. `TestOnlyTheSameReadOfTheSameStateSharesAReply` and `TestAReadSharesNoTryThatCouldMissAWrite` have planted mistakes.
See also `TestEachTryHasItsOwnReplyUntilAnUpgradeIsFinished`, `TestASharedReplyKeepsItsPlaceAndIsNeverWrittenTo` and `share_test.go`.
