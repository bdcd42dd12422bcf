# Under a light load, a failover beside a narrow member never ends

Found by a tester, a model, from the lead K70. f835d525 has it too. **Open.** It breaks the promises that a failover at 1 Mbit/s ends, and that a minority's power loss leaves service going. Nothing is lost.

**How it shows.** One node of five sends 1 Mbit/s. Two others reboot, so every slot needs it, while clients read 1,500 random keys a second. After 43 s, 368 of 16,384 slots had an owner, down from 3,180.
For the tester, all had one after 17 and 53 s without clients, and within 20 s of widening the link.

**What is known.** A build that counted its messages showed that the narrow uplink is mostly filled by answers to pre-votes: 60 to 150 KB a second. The other nodes sent each other 1 to 4 MB a second of those.
Its links are hung up as "silent, though the peer answers through another node", and ended 28 times in 43 s. By reading, each end deposes the tenures that need the link, and resets its credit while the uplink is still full.

**What was tried.** One run each, and each with the changes above it. None was kept.

| Change | Slots with an owner |
|---|---|
| A member whose answers trail by 0.8 s is *swamped*. It is sent no `Who`, no slot that needs it counts as wanted, and campaigns and tenures wait 5 s for it | 709 after 44 s |
| No chore starts with such a member. A link's first credit goes by its least round trip, and not by one that may hold a queue | 459 after 43 s |
| No race of padding ever leads to a detour | 1,292 after 68 s. Links were still hung up 25 times, so another rule does that |

So the tester's guess, that wanted campaigns need no credit, is not the whole cause. A member seldom counted as swamped, probably because a new link counts as answered.

**Left to try.** Keep a link whose peer is as slow through every relay. Let a link's debts outlast it. Have retries share one pre-vote for a crew, as first campaigns do.

## A fix that awaits a tester

a0164829 has it. 2e628656 took it out again, since no tester had tried it, and no search of seeds had ended.

**Fix.** A link is *congested* for 10 s once its chores have met a standing queue of 150 ms, and that outlasts the link. Meanwhile:

1. Awaited campaigns that need the member wait for credit too, but for one in each idle tick.
2. A new link to it starts with little credit, and does not take the queue for its path.
3. Its silence starts no search for a relay. A relay can still win a race.
4. Campaigns and tenures that need it wait for answers that are on their way.
5. It is sent no `Who` for a slot that is vacant here.

In one run each of a draft, 14,726 slots had an owner after 34 s with all five, 10,559 without the fourth, 7,573 without the second and third, and 2,376 without the second and fifth.
A fixed window, with more patience and no awaited slots, did worse. The first rule for congestion took a path that had grown by 150 ms for a queue, and slowed moves in two stories. Now the delay must also vary.

**Tests.** `TestAwaitedCampaignsArePacedOnlyIfTheyNeedACongestedMember` and `TestCongestionOutlastsItsLinkButALongerPathIsNone`. The last three rules have none of their own.
In the script every slot had an owner after 85 and 95 s, on cores shared with other tests. Higher rates and a power cut of all were not tried.

**Cost.** Behind a congested member, a slot that requests await may have to take its turn among idle ones. A link that is cut while congested may be gone round later.

A tester, a model, then had 15 minutes with it. Beside a standing queue of 300 ms, a failover served 489 of 1,000 keys in 15 s, against 18 without it and 71 on f835d525. But that run alone had 226 errors before the kill. Each ran once.
Its record of 2.5 million commands had 25 late leases, and nothing else. The four that were shown lay across a power cut, where that is allowed.

## Tried again

On cdbf4c95, with three shared cores and one run each, 317 slots had an owner after 100 s without that fix, and 9,638 with it. But it had 7,673 after 16 s and only 2,366 after 42, so tenures are still lost, and the script failed either way.
It was left out. A failover at the peak also has a standing queue beside its chores, so the fix could slow that down, and this was not measured.
