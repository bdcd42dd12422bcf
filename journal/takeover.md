# Fewer round trips in a takeover

## The problem

A slot that was being written when its owner failed took up to eight round trips before its first reply: pre-vote, prepare, survey, listing, fetch, offer, sweep and the operation.
Each is 60 ms when a near site is lost, and 7 to 10 ms on a busy engine. [failover.md](failover.md) has the time before the first of them.

## What was built

| Change | How | Saves |
|---|---|---|
| **Operations follow the sweep** (3a81767) | They run as soon as a trusted majority is known to accept the sweep. Replies wait for it as before, and so do changes of the header. Electors count as trusted by their promises, so a read's confirm goes with the sweep too. | One trip and a sync |
| **Patches** (ccd084d) | Members say through which ballot their copies are exact. The furthest has the highest ballot for every register, so its answer to the survey brings the candidate the difference, and the sweep brings it to the rest. | Up to three trips |
| No pre-vote in the first campaign (e0a8d53, removed in d4b6ef2) | The candidate prepares at once, and gives its own promise only after another member has. | One trip |
| **Cheaper ticks** (872cfc6) | The look at vacant slots reads only their timers. Waiting requests are looked at once in 5 ms, not in every batch. | CPU |

A busy register drops parts as well as adding them, and the sender does not know which the receiver still has. So a patch names the parts to keep. Whatever does not fit a page,
or does not lead to the digest, falls back on the listing, as do a restarted member and a cluster that is being upgraded.

The survey stays. With a trusted majority it may not be needed, because every promise carries the newest header and so shows any restart. But that would change a rule of the safety argument, to save one trip.

## Each change by itself

In the simulator a near site of three is lost while eight slots are being written, with the far one 60 ms away. Eight seeds each; the slower ones have a request that came through the far node.

| | Longest wait, ms | Mean |
|---|---|--:|
| Before | 432 to 547 | 477 |
| Operations follow the sweep | 337 to 555 | 490 |
| Patches | 312 to 435 | 371 |
| **Both** | **279 to 375** | **332** |
| No pre-vote | 372 to 487 | 417 |
| All three | 219 to 315 | 272 |

The first gains nothing alone, since the far member always lags, and the sweep then needs an offer first. The builds draw different random numbers, so seeds do not pair up.

**Why the pre-vote stays.** Without it, two members that have lost a working owner make it prepare again, which the story of a bridged partition showed. On a busy host two members often suspect a little
before the others. The build also left one seed in 130 without progress: a postponed prepare was overtaken by its candidate's resignation. That could have been mended, and the first could not.

## On real processes

**On loopback nothing was gained.** With the first two changes, five nodes of four cores in the rush had longest waits after a kill of 65, 45, 32, 53 and 55 ms, against 99, 43, 38, 47 and 33 before. The runs alternated,
with under 1% of steal but for the first pair (1.4 and 8%). The cheaper ticks were not timed there. **The aim of 25 ms is missed.**

The rest is from five four-core virtual machines and one generator. Their network is a tunnel with a round trip of 3 ms, which carries 25,000 to 45,000 packets a second. An idle write takes 5.7 ms, with a p99 of 7.6.
"Before" is 628a130, and "after" has other work of the same hour too. No operation failed, and no answer was wrong.

| Longest wait in ms, with that second's p99 in brackets | Before | After |
|---|---|---|
| A node is killed at 280,000 a second, with the first two changes | 197 (151), 199 (150), 239 (139) | 157 (131), 115 (95), 120 (94) |
| … and with cheaper ticks, run afterwards | | 121 (91), 58 (43), 96 (74) |
| A node freezes at 280,000 | 285 (170), 305 (184), 326 (221) | 118 (76), 268 (184), 225 (124) |
| A near site freezes at 6,000, from 5,000 clients with one command each | 502 (428), 590 (463) | **317 (303), 432 (391), 383 (317)** |
| … at 100,000, on 200 pipelined connections | 807 (770), 741 (705) | 786 (573), 1,036 (893), 889 (840) |
| … at 300,000, on the same | 4,014, 6,029, 5,046 | 2,343, 2,867, 3,015 |

The floor for a lost site is 30 ms of suspicion and four trips, or 270 ms. So **500 ms is met for clients like the rush's, at the rate that these machines can carry for them, and missed for deep pipelines**, where at 100,000 a second nothing was gained.
Those runs were slower than the ones in [data-centres.md](data-centres.md#at-the-full-rate-on-separate-machines) with either build; the machines and the number of connections differ. The floor for a kill is four trips and two syncs, about 15 ms there.

## What is left

- **The engine's thread is full during a failover.** On the virtual machines a survivor's steps took 80 to 100% of 180 ms, and 3 to 10 ms each. Each trip is two such steps. A takeover costs about 30 µs over all
  members at rest, in 53 allocations, with no item above a quarter. Most of that could go if one message spoke for all of a dead owner's idle slots. That was not built.
- **A pipelined client looks stuck at healthy nodes.** Replies keep their order, so each connection waits behind some slot that is being taken over. The client takes that for silence, and spends its hedges on it.
  What was sent to the lost node is then repeated only when the first hedge is answered, and may start another takeover. So its longest wait is two takeovers, and not one. This is read from one trace, and was not mended.

## Wrong guesses

- That round trips were the wait on loopback. They are 2 ms of 30 to 50 there.
- The first runs of a lost site took 1.1 to 1.4 s with either build. The generator had 40 connections of 1,024 commands, which filled behind awaited slots, and the rest spilled to the far node.
- A list of urgent slots, with all others looked at only every 5 ms, gave 105, 143 and 102 ms after a kill. It shifted the timing of two stories, and needed another constant. It was not committed.
