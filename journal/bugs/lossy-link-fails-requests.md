# A link that lost packets was kept, though others could relay

**Found by** a tester, which was a model, [in the simulator](late-minority-fails-the-majority.md#what-is-left) (row K33).

**How it showed.** Two of an owner's four links lose packets, so too few neighbours complain for it to be benched. Writes through those two neighbours got `UNKNOWN` now and then, for as long as the loss lasted.

**Cause.** A [race for a detour](one-narrow-link-is-not-avoided.md#it-came-back) began only when the peer was late and had echoed nothing for 800 ms. By then a request has failed.
A tunnel round a silent link comes sooner, but lasts only until the next dial succeeds.

**Fix.** On a network without a standing queue, a race also begins when an echo is 200 ms overdue, whether the peer is late or not. The race itself already tells a bad link from a bad node. Nothing new is sent.

| Simulated loss | Writes that failed before, of 2,400 | With the first version, of 6,000 |
|--:|--:|--:|
| 10% | 25 | 0 |
| 30% | 59 | 0 |
| 50% | 17 | 0 |

The row also names slow links. Two with round trips of 400 to 1,200 ms gave no error in 9,600 writes from 5 s on, even before.

**What went wrong on the way.**

- Pauses of a node now began races too, and each doubled the rest before the next. After a minute of them, a lossy link failed a write again. A race whose first padding finds the link free now clears the rest.
- When all paths had grown to 300 ms, all nodes kept racing, and `TestAPathThatHasGrownLongerIsNoBacklog` failed. An echo is now due only after the present round trip.
- Probes joined a full queue, which `TestOnlyOnACalmNetworkIsASilentLinkTakenForACutOne` forbids. To wait longer by twice the queue was not enough.
- Races among nodes that were short of CPU changed what `TestWaitsForACPUAreNotTakenForDistance` shows. A node's own pauses now excuse an echo, as they do a lag.
- That excuse was at most 0.6 s. After a longer jump of its own clock, a node raced round a sound link, and `TestALargeRegisterIsCaughtUpInPagesWhileItIsWritten` saw the padding. The wait now counts only time awake.
- Two stories of late owners passed without their own rules. One now also plays with a link too narrow for a detour, and the other with more round trips.

**Tests.** `TestLinksThatLosePacketsAreGoneRound` and `TestFalseAlarmsDoNotPutADetourOff` both fail without the fix.
The script is a race, and did not show the bug in my one run before the fix. So only the simulator shows the gain.

**Cost.** One lost packet can now cause a detour of 2 s, with its two changes of link. A pause of over 200 ms can cost 2 KiB to each neighbour and back. Each new try of a link that is still lossy holds requests up for some tenths of a second.
