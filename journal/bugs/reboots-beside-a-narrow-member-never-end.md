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
