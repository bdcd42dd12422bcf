# A catch-up of large values over a narrow link did not end

Row 41. Found by a tester (a model), with `narrow-link-never-catches-up` and `narrow-link-stops-the-cluster`.

**How it showed.** A node that had missed twelve values of 1 MiB returned behind 8 Mbit/s. It was sent 80 to 90 MiB, and was not done in 100 s. With another node down, 99% of small writes failed for as long as anyone watched.

## Causes and fixes

Every timer took "no answer yet" for "no answer", though a link keeps its order and the question was only queued. Two rules replace that: **a peer is not lost while its bytes arrive**, and **a question is not overdue until it has got there and back**.

| Cause | Fix | Test, in the simulator |
|---|---|---|
| A peer was heard only at the end of a frame. At 200 ms its link was hung up for a relay, and at 450 ms it was lost. | The transport tells each shard of bytes that ended none of its frames. Those keep the link and the peer. | `TestACatchUpOverANarrowLinkSendsEachValueOnce` |
| A catch-up began again after 1 s, and then ignored the answer to its last question. | The second begins when the question is known to have been read. | `TestACatchUpEndsBehindALongQueue` |
| A campaign gave up its fetch at a suspicion or after 1 s, threw the value away, and asked again. | It waits for as long as the answer may be on its way. | `TestATakeoverOverANarrowLinkSendsEachValueOnce` |
| Urgent pages and fetches had no bound. | Urgent pages have a window, which widens while they are prompt. An abandoned page stays charged. Two campaigns fetch at a time, and others leave the slot to the holder. | `TestSmallWritesGoOnBesideACatchUpThatTheMajorityNeeds` |
| A catch-up that waited for its turn was not hurried when a request came to need it (also in row 65). | It gets a lane of its own. | The same |

To lose the peer had also done three useful things, which needed rules of their own:

| Without it | Rule | Test |
|---|---|---|
| Large writes pile up for a minute on the narrow link. | A backlogged member is left out of them, if a majority does without it. | `TestLargeWritesDoNotPileUpOnANarrowLink` |
| The node is handed slots that it cannot serve. | It says that it is slow, and no slot goes over a backlogged link. | `TestNoSlotIsHandedToANodeWhileAFrameToItTakesLong` |
| It keeps those that it has. | It steps down when frames from most neighbours take 450 ms. | `TestANodeWhoseLinksAreCloggedGivesUpItsSlots` |

`sim/heuristics` switches each rule off and sees its test fail. `TestANodeCatchesUpOnALargeValueOverANarrowLink` has real processes. A third of the simulator's slow routes are narrow too.

No format changed. How far a peer has read follows from the timestamps that frames already echo: the echo's offset changes just when another frame has been read. So it works toward release 4 too, though a receiver of that release still hangs up.

## Figures

Three nodes on three cores, one run each. Four clients write small keys at a sound node.

| Link, and data missed | Others | Result |
|---|---|---|
| 8 Mbit/s, 12 MiB | up | Caught up after 19 s and 17 MiB, with no errors. The slots that it is then handed back fill the link again: waits of up to 0.8 s, and 1 error in two runs. |
| 100 Mbit/s, 150 values of 1 MiB | one killed | Done in 15 s. 1 error. |
| 30 Mbit/s, 640 values of 64 KiB | one killed | No errors. |
| 30 Mbit/s, 40 values of 1 MiB | one killed | Done in 12 s. 6 errors among 460 writes. |
| 8 Mbit/s, 12 values of 1 MiB | one killed | Most writes fail for the 15 s that the values take, and none afterwards. |

**What is left.** A value is sent whole, so a majority that needs the link waits for one value in each round trip. Where a value takes most of a second, as a client's own write of it would, requests fail until the catch-up is done.
To cut values into pieces needs a new message, and a sender that keeps the queue short on any link. [The lane](../lane.md) has since done that.

**Cost.** Urgent pages start with 256 KiB in flight, and double that in each round trip. A third campaign that must fetch costs one more prepare.

## What failed

- **Bytes as a full sign of life**, which the first reading proposed, passed both scripts. But an owner behind a narrow *uplink* was then never suspected, and kept its slots: 33 errors in 25 s, where there had been none. So suspicion still goes by whole frames.
- **One lane for all urgent pages.** A page of 103 bytes that a write awaited stood behind the large pages of idle slots' takeovers: 24 errors at 30 Mbit/s with values of 64 KiB.
- **Leaving the link free after a slow page** made the catch-up longer, and gave 12 errors against 10 without it, over three pairs of runs. It was taken out.
- The echo's offset did not change on the engine's rig, whose delays have no jitter, and so no slot was handed back. A sender therefore moves it by a microsecond.
