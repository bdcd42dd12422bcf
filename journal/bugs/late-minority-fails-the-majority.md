# A late minority gave the sound majority errors

**Found by** a tester, which was a model, with [a seeded story](../check-core.md#the-simulator). It harms a random minority, and from 5 s on the other nodes must answer every request.

## The causes

| Cause | Fix | Story |
|---|---|---|
| [A node outside a slot asked its late former owner](stranger-asks-a-late-former-owner.md) | It asks the members | `TestANodeOutsideASlotDoesNotWaitForItsLateFormerOwner` |
| One link takes over 800 ms, and the owner keeps a majority without it | [A detour](one-narrow-link-is-not-avoided.md#it-came-back) | `TestALinkThatNoRequestCanWaitForIsGoneRound` |
| At rest, the wait for a heartbeat excused 90 ms of a round trip beyond the longest path. The node got its slots back | That part of a round trip counts as lag | `TestAnIdleOwnerThatIsTooFarForAForwardedRequestLosesItsSlots` |
| Each new link began with no lags | One that follows within 200 ms inherits them | `TestALateOwnerLosesItsSlotsThoughItsLinksKeepEnding` |
| A benched node took a neighbour with a new link for unproven, and so itself for needed | The proof lasts as long as the lags | `TestANewLinkDoesNotEndATermOnTheBench` |
| Complaints were lost with such links | Until a link has had a round trip, they also go through the neighbours | `TestComplaintsReachALateOwnerThatMostOfItsLinksDoNot` |

The heartbeat was the first guess for the worst seed. It was a bug, but mending it changed nothing there. A trace showed that a node which reads 400 ms late hears nothing on a new link for 200 ms.
It then takes a tunnel, which ends that link, and dials again. No link lasted for a third of a second, so nobody ever measured a lag.

| Of seeds 0 to 279, with CPU, loss, delay, stalled disks and kills | Had errors |
|---|--:|
| Before | 27 |
| With the first three fixes | 13 |
| With inherited lags | 4 |
| With all | 4 |

A change alters a seed's later faults, so those are not the same four. To count no unfit neighbour as content was tried in place of the last fix, and its story showed no gain.
The third fix seemed to make the cap on a path's length needless, and no story misses that now. But without it, 7 seeds had errors, so it stays.

## What is left

In each of the four, only some of a node's links are harmed, by a loss of 30% or a round trip of 400 ms, and it keeps its slots. From 2 to 14 requests of 300 or more fail. Such links have since [got detours](lossy-link-fails-requests.md); those four seeds were not run again.
Three real nodes, with 30% of one link's packets dropped, gave no error in one run.

Links that are replaced in a loop are still replaced. A tunnel could be kept for a while, as a detour is. That was not tried: a relay counts as lag, so nodes that are only short of CPU might then be benched.
