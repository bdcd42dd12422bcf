# The peak on fifteen servers, at release 9

## The questions, written before the machines were borrowed

1. **What is the longest wait of any call when a zone is cut off,** for lone and for pipelined calls? The target is 250 ms, and [release 8](fleet-on-machines.md#the-ten-minutes) had 885 and 412.
   A cut takes half a second to reach all machines, so the zone's five nodes are also frozen at one instant. A client's timers follow its usual wait, which on one machine is a seventh as long, and there every node is a member of every slot.
2. **Where does the time go at full size,** now that a call costs a node less? One machine has half the cores, and no network.

That takes fifteen servers and seventeen generators, and some spares to choose from.

## The answers

| | 70f7cb10 | Release 8, in turn | |
|---|---|---|---|
| The longest wait at three cuts: lone | 473, 473, 358 | 692, 508, 465 | **Missed** |
| Pipelined | 485, 432, 283 | 758, 553, 444 | **Missed** |
| At six freezes: lone | 344 to 498 | 395 to 1,057 | **Missed** |
| Pipelined | 191 to 506 | 258 to 1,368 | Met in two |
| A lone call's median, over the limit for a write, before and with the zone away | 1.1 to 1.7 | 1.1 to 1.8 | |
| A survivor's CPU for each call, µs | 13.4, 12.7, 12.2 | 13.8, 12.7, 12.1 | **No gain** |

Waits are in ms. No answer was wrong in any run, and in these six no call failed. **The slowest lone calls send two attempts into the lost zone,** which the client [could avoid](#why-the-slowest-were-slowest).
It all took 136 core-hours.

## Method

The load and the servers are those of [the ten minutes](fleet-on-machines.md#the-ten-minutes): 1.5 million a second, credentials, five replicas and three zones. Each node has the four of its machine's eight AMD EPYC cores that take no interrupts of the network or the disk.
The machines are virtual, their network is a tunnel, and their speeds can differ by a factor of two. Each build has its own generator, and each run a new cluster.

| Generators | Flags of `regrid bench peak`, besides `--part` |
|---|---|
| Twelve, with 40,000 clients | `--rate 300000 --registers 6000000 --hot-share 0 --transport udp --conns 3334 --workers 2` |
| Five, over TLS | `--rate 1200000 --registers 14000000 --hot-share 0.41667 --pipeline 4096 --gather 1ms --conns 30 --workers 2`. The hottest register's has 90 and 3 |

A run lasts 120 s. One zone is frozen for 4 s at 20.5 s, and another at 48.5. The third is cut off from 76 to 96. The zones change roles with each pair of runs. **I count a run's two freezes as repeats.** No slot lacked a member when a fault began. No machine lost power.

The machines' clocks differed by up to 0.12 s, so each first measured its own against one server's. By those times, a zone's five `SIGSTOP`s fell within 5 ms. The one cut that I timed took 0.3 s to reach all machines.
A fault's figures are of the calls that were due in the four seconds round it.

**Screening for steal did little.** Two trials under the load left out 9 of 24 servers, three of which then served as generators. But a server that lost 2% in the first lost 28% in the second, and those that I kept lost up to half for spells of 5 s.
The mean was 6 to 9%, against 4% last time. So compare the builds with each other, and not with the ten minutes. After the first run I replaced a generator that had lost 40%.

## Every run

Each fault has its longest wait, and in brackets the calls that took over 250 ms, of 1.2 million lone and 4.8 million pipelined ones.

| Run | Steal, %: servers; generators | Calls | p50; p99 of the median second | First freeze | Second | The cut | Longest at other times | Refused |
|---|---|---|--:|--:|--:|--:|--:|--:|
| New, 1 | 6.8; 9.8 | Lone | 16; 45 | 344 (408) | 475 (369) | 473 (53) | 684 | None |
| | | Pipelined | 19; 45 | 240 | 313 (4,712) | 485 (26,999) | 219 | |
| Release 8, 1 | 9.3; 6.5 | Lone | 17; 58 | 692 (437) | 602 (829) | 692 (8,899) | 358 | 879 |
| | | Pipelined | 21; 66 | 745 (65,948) | 582 (129,709) | 758 (110,884) | 382 | |
| New, 2 | 7.9; 8.5 | Lone | 16; 44 | 483 (58) | 399 (7) | 473 (61) | 319 | 461 |
| | | Pipelined | 20; 52 | 432 (3,383) | 295 (1,780) | 432 (8,708) | 477 | |
| Release 8, 2 | 7.0; 8.0 | Lone | 15; 41 | 395 (24) | 1,057 (9,403) | 508 (2,796) | 307 | 31,143 |
| | | Pipelined | 20; 47 | 258 (76) | 1,368 (370,682) | 553 (17,073) | 272 | |
| New, 3 | 5.7; 7.8 | Lone | 14; 32 | 403 (22) | 498 (495) | 358 (60) | 371 | None |
| | | Pipelined | 18; 38 | 191 | 506 (21,763) | 283 (800) | 175 | |
| Release 8, 3 | 6.1; 7.8 | Lone | 14; 50 | 479 (1,915) | 416 (55) | 465 (235) | 299 | None |
| | | Pipelined | 18; 53 | 287 (606) | 268 (36) | 444 (14,428) | 368 | |
| *New, traced trial of 70 s* | 10.6; 13.1 | Lone | 19; 57 | 442 (9) | 557 (2,204) | | 234 | None |
| | | Pipelined | 21; 57 | 281 (922) | 248 | | 391 | |
| *New, traced, 100 s* | 5.2; 5.1 | Lone | 12; 31 | 336 (25) | 340 (29) | 465 (767) | 225 | None |
| | | Pipelined | 16; 39 | 188 | 226 | 406 (21,329) | 365 | |

*Other times* leave out the first 5 s, in which lone calls waited for up to 1.3 s with either build. I did not trace that. Refusals are of both kinds of call, and all succeeded later. The new build's 461 were `CLUSTERDOWN`, in the second in which the cut was healed.

**The new build is ahead at all three cuts, but the freezes overlap.** Release 8's three worst freezes each had a survivor that lost 34 to 44%, and the new build met that only once. So steal may explain a good part of the difference.
It also breaks 250 ms with no fault. The 684 and 371 were at one generator each, which lost 58 and 45% in that second. The 477 came while three servers lost 28 to 49%.

## Why the slowest were slowest

The records have only tallies. So two runs had a throwaway generator, which wrote down each attempt of the calls that took over 200 ms. Its rules were unchanged. This is the second of them.

| Lone calls over 250 ms | Two freezes | The cut | Attempts leave at about |
|---|--:|--:|---|
| A detour into the lost zone, and then the owner, in the same zone | **54 of 54** | | 0, 80, 270 |
| Two members in the lost zone, with no detour | | 562 | 0, 80, 260 |
| One there, and then a survivor that is slow to answer | | 198 | 0, 80, and for most 250 |
| Others, or not written down | | 7 | |

**A repeat may go to the zone in which its call has just failed.** f636cc9b was to end that. But `Sender.Pick` returns the hinted node, or the first usable member, before it looks at zones. That is right if the first attempt went to the owner, whose heir was elsewhere in all that I traced.
It is wrong if that went round a busy owner, as about 2% of one generator's calls did in the trial. The repeat then goes to the owner, and the third attempt leaves after three times the timer, which alone is over 250 ms.
At the cut, a stolen node had just given up all its slots. For 549 of the 562, the first attempt went to their new owner, and the second to another member in its zone.

Without the detoured calls, the two freezes' longest waits were 246 ms and under 200. **So I would have both of those branches pass over the failed attempt's zone.** That needs no further repeat. It has not been tried, and would leave little to spare.

**Pipelined calls seldom meet two silent nodes.** Those that were written down were mostly repeated after 60 to 150 ms, at a survivor, and then waited there for about 100 to 250 more. I did not split that between the takeover and its backlog.
Each of their four misses at a freeze in the three runs came while some survivor lost 21 to 34%. With a zone away, many slots need all three of their members. A cut adds its own 0.3 s of spreading.

## Where the time goes

This is the new build's third run, which had the least steal. The load is open, so what counts is each call's wait. The limit is `scripts/floor` in the same run, and the stages are those of `regrid_stage_seconds`, interpolated between powers of two.

| 1.5 million a second; ms | Before, 5 to 19 s | The cut, 75 to 80 | Away, to 95 | Back, to 120 |
|---|--:|--:|--:|--:|
| One bare round trip: p50; p99 | 3.5; 9 | 3.3; 9 | 2.7; 7 | 3.0; 10 |
| **The limit** for a write: two and a sync | 9.6; 23 | 9.5; 19 | 9.1; 26 | 8.9; 25 |
| **A lone call**: p50; p99 of the median second | 12.4; 27 | 15.6; 32 | 15.1; 31 | 12.7; 33 |
| The worst second's p99; the longest wait | 91; 371 | 119; **358** | 88; 163 | 79; 164 |
| **A pipelined call**: p50; p99 | 15.8; 32 | 21.6; 48 | 20.5; 41 | 16.1; 39 |
| The worst second's p99; the longest wait | 81; 160 | 131; **283** | 110; 160 | 95; 162 |
| *In the node, p50; p99:* unread or held back | 0.0; 0 | 0.0; 0 | 0.0; 0 | 0.0; 0 |
| Waiting for a step | 0.3; 2 | 0.4; 2 | 0.4; 2 | 0.3; 2 |
| A read waiting for a majority | 7.2; 16 | 10.8; 30 | 11.1; 33 | 7.9; 27 |
| A write waiting for a majority | 9.0; 16 | 12.3; 32 | 12.5; 45 | 10.3; 30 |
| Of that, one commit | 0.7; 5 | 0.7; 6 | 0.8; 6 | 0.6; 5 |
| Forwarded, in place of those | 18; 53 | 25; 64 | 24; 99 | 16; 54 |
| Share that was forwarded | 0.1% | 0.5% | 0.2% | 2.9% |
| Waiting to be sent | 0.2; 1 | 0.2; 2 | 0.2; 2 | 0.2; 2 |
| *A serving node's cores:* in use, of four; of those, in steps | 1.6; 0.6 | 1.9; 0.8 | 1.8; 0.8 | 1.7; 0.7 |
| Stolen | 5% | 4% | 4% | 4% |
| The tunnel's thread, in cores | 0.67 | 0.68 | 0.68 | 0.64 |

The last traced run also had `perf record -g` on the nodes' cores, at 199 samples a second for 6 s. Each sample is sorted by its stack.

| Share of a serving node's four cores | Before | Away |
|---|--:|--:|
| Computing in the engines | 14% | 21% |
| Computing for clients, links and turns | 13% | 16% |
| Sending and receiving | 7% | 8% |
| Starting commits | 1% | 1% |
| Sleeping, polling and page faults | 4% | 4% |
| The tunnel, which is not pinned, and other programs | 9% | 8% |
| Idle: waiting for requests and for peers | 52% | 42% |

| Phase of the third run, in s from its start; read once a second | Half of the machines | 90% | The last | Why that was last |
|---|--:|--:|--:|---|
| Ten survivors take the zone's slots over | Under 1 | Under 1 | Under 1 | They then owned 1,637 to 1,640 each |
| Five returned nodes own their slots again | 6 | 6 | 6 | |
| No slot of a node's lacks a member | 6 | 8 | 13 | Its host stole most, 17%, and catch-ups get only spare time |

**The machines mostly wait for each other.** A lone call takes 1.3 to 1.7 times the limit, and a pipelined one 1.6 to 2.3. The node's own queues and its disk add under 2 ms. The rest is the network, and above all the round trip to a majority.
That takes 7 ms for a read, and 11 with a zone away, where a bare one takes 3. Frames are [paced](machines.md) on such a network, and with a zone away many slots wait for their slowest member. I did not measure those two apart.

**The new build's savings do not show here.** Its nodes used 16.0, 16.2 and 15.8 µs a call before the faults, and release 8's 16.1, 16.1 and 15.8. Four calls in five are pipelined, and the nodes are half idle, so this is not the case that was tuned. I did not look further.

## What failed

- **The first trial lost 46,486 calls,** all at the hottest register's generator. It had 144 connections to 24 nodes, and its tunnel was 98% busy. With 90 connections and `--gather 1ms` that did not recur. The flag adds up to 1 ms to each pipelined call.
- **I had expected a freeze to be much shorter than a cut.** For lone calls it is not: the client's timer sets both.
- **I first blamed relief** for the repeats within one zone, in the traced trial. No slot had moved there. Only the last run, which marked detours, showed the cause.
