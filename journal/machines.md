# Separate machines

## The questions, written before each cluster

1. **Where do the milliseconds go on five servers?** The rush had a median of 16 ms at 300,000 a second, where two round trips and a sync took 7. A proxy on one machine gives delay and jitter,
   but not a network whose delay depends on the packets that it carries, or that shares the nodes' cores. The smallest cluster that answers is five servers of four cores, and three generators for 1 million a second.
   Behind such a proxy, at 20,000 a second, the pacer took the jitter for a queue and left 4 ms between frames: the median was 1.79 times the floor, and 1.23 without that rule.
2. **What breaks when fifteen servers carry the whole peak, and a zone is cut off, loses power and returns?** One machine has half their cores, and its generator is full at 600,000 a second.
   That takes fifteen servers of four cores and five generators, first for three minutes. The same machines say whether a shorter gap between frames also holds with eight neighbours.
3. **Does a machine that loses a third of its CPUs still refuse, once admission allows for stalls?** Real-time noise on one machine showed a part of the collapse, but not the stalls of the network and the disk. The cluster is that of question 2.
4. **At 1 million a second on five, does any division of the shards among workers shorten a request's 9 ms in the node?** The network's own threads preempt the workers, which noise on one machine only imitates. The cluster is that of question 1.
5. **Do twenty servers hold ten times the rush past the retry window, with a p99 within three times that of two bare round trips?** That is 80 cores of servers, and ten generators of four.
6. **What are the medians of the two releases now, in turn and beside the floor?** The cluster is that of question 1.
7. **Is a zone's return smooth, now that catch-ups and hand-overs are paced?** The cluster is that of question 2, for two minutes and later for the whole ten.
   The first such cluster had four machines with 30 to 60% of their CPUs stolen, which hid the answer. So a load of 12 s now comes first, and a machine that loses over a fifth in it is replaced.

Questions 5 and 7 took two clusters each. All nine took 79 core-hours. [The manual](../docs/performance.md#separate-machines) has the final figures and their method.

## One load from several generators

| Option | |
|---|---|
| All share every register, with `--shared` | No generator knows of every write, so a doubled add would pass. |
| One ledger over the network | Not built. Each check would cost a packet, and packets are what these machines lack. |
| **Each register belongs to one part** | Every check holds. But a hot register's traffic comes from one machine, and each part has its own Zipf law. |

Percentiles do not add up, so each part records its tallies for each second. A part whose preloading outlasts the common start fails. That spoilt one run, and is still better than a load that is silently smaller.

## Where the milliseconds went

e1665d6b has timers, and switches that all machines flip every two seconds by the wall clock. c7198ff4 removes them. The 16 ms did not come back: on these machines both releases had 7 to 12, and the floor was 4 to 7.
Each row is the median of four seconds in one run at 300,000 a second.

| Gap between frames | Its mean, ms | p50 | p99 | Mean time in the node | Floor | Frames a second |
|---|--:|--:|--:|--:|--:|--:|
| Twice the mean queue, up to five times the base | 2.9 | 10.0 | 19.6 | 6.9 | 5.4 | 1,600 |
| 2 ms | 2 | 8.2 | 17.9 | 5.9 | 4.9 | 2,000 |
| 1 ms | 1 | 8.0 | 18.0 | 5.5 | 5.2 | 3,800 |
| None | 0 | 8.3 | 18.9 | 5.9 | 6.3 | 9,200 |

**The pacer took jitter for a queue.** The least round trip was 1.4 ms and the mean 2.7, with 1,600 frames as with 3,800. A request waits for half a gap each way, so it paid a whole round trip more.
Of its 6.9 ms in the node, the gap was 2.9, the trip 2.7, the commit 0.65 and the wait for a step 0.2. Sockets waited under 0.05 for a worker, and under 0.1% of requests were forwarded.

With no gap, the frames slow the network for all. That has the best *ratio*, by raising the floor, so the ratio alone is a poor judge. The gap is now the mean queue, up to **a third of the mean round trip** (2ee863cb).

| By itself, in one run each: p50 | Old rule | A third | None |
|---|--:|--:|--:|
| Behind the proxy, 20,000 a second | 17.1 | 11.7 | |
| Five servers, 1 million | 13.4 | 12.4 | |
| Fifteen servers, the peak | 17.0 | 14.7 | 15.6 |

### At 1 million the aim is missed

The median is twice the floor, for an aim of 1.5 times. A server is then three quarters busy: 1.5 cores for the node, over 1 for the tunnel and the disk's threads, and up to 0.4 stolen.
A request spends 9 to 11 ms in the node, of which the means of the timed stages explain about 7. The rest is probably that a batch waits for the slowest of four shards, and a pipelined reply for all before it. That was not timed.
None of these helped. Differences of under 1 ms are noise.

| Switch | p50 with it; without |
|---|---|
| No rests between turns | 18.3; 14.1 |
| Rests of 150 µs | 11.7; 12.0 |
| Any worker steps any shard, and none spins for the links | 12.0; 12.4 |
| Workers are not pinned | 14.2; 12.0 |
| Workers yield to all other threads | 13.1; 12.0 |
| One worker steps all shards | 29; 12.4 |
| Two or three workers, in runs of their own | 18 and 20; 12.4 |
| The generator gathers for 1 ms, not 0.5 | 11.5; 12.0 |

I had guessed that pinning cost the most, as [scale.md](scale.md) did. I also suspected BBR, but its pacing rates were a hundred times the traffic.
Next I would cut bytes, since the tunnel's work follows them: a node sends its peers 25 MB a second, and writes 60.

## One slow machine

In the first run of the peak 1.1 million operations timed out. The host stole 24 to 41% of one machine's CPUs. It refused up to 900,000 commands a second, most of them retries, while the others were a third idle.

**Admission took stalls for a queue.** Its window is the rate times a target delay. Stalls made every request take 30 to 55 ms, so the window shrank, and the rate with it. The node had run 160,000 operations a second, and now served 15,000 to 90,000.
On one machine, with 45% of three cores taken in bursts of 9 ms, a closed loop gave these means of four seconds:

| Window | Thousands a second | |
|---|--:|---|
| As it was | 179 | |
| Never under the calm one | 191 | It would lengthen every flood's queue |
| By the best rate of 2 s | 173 | |
| **The target is at least four, or six, times the delay's mean jump between samples** | 204; 214 | Without stalls the target stayed at 20 ms. Five was taken (dc3eae3c) |

In the model, such stalls at 70% of capacity had 275,000 refusals in 10 s, and now have none. The next run of the peak had this and the shorter gap. A machine with 32% of steal refused nothing, and no operation failed.

**That was not enough at 2.7 million a second.** Of twenty machines, two refused for a third or a quarter of the run, and 380,000 operations timed out. They did not then lag enough for [complaints](late-owners.md).

| Option | |
|---|---|
| Complain sooner | Not built. A sound owner whose core is full lags by up to 24 ms. |
| Go by steal | Not built. One of the two had only 9%, and steal moves between machines within seconds. |
| A budget of retries for each node, in the clients | Not built. Now successes at nineteen nodes pay for retries at one. But thousands of small clients each have a budget, so it would mostly flatter the generator. |
| **A node that refuses asks its group for their loads, and benches itself if they would do better** (6e04fec3) | It needs nothing new on the wire, and a flood on one key does not move. |

In the ten minutes it acted six times, each time at a machine with 40 to 60% of steal. Refusals ended within three seconds of each, and nothing failed. It also acted once during a preload, where I do not know that the machine was slow.
A tester, which was a model, found that any `TRYAGAIN` counted as a refusal for load, and mended that. The rule and the bench have tests; the loop between them was seen to work only on real nodes.

That rule has since given way to [relief a part at a time](relief.md).

**Both changes' cost on one machine is not well measured.** The gap does not apply on loopback. On a 32-core machine, steal of up to 39% spoilt the comparison, and two of the three new runs passed their time limit.
The one quiet `flood-deep` of each had refusals' and light clients' p99 of 100 and 78 ms before, and 93 and 48 after, with 466,000 and 390,000 a second in time. Three pairs on crowded cores gave the rush a p99 of 8 to 21 ms, and 8 to 16.
There a flood that the generator could hardly offer had 15,000 to 238,000 in time before, and 12,000 to 64,000 after. One that it could offer had 56,000 to 73,000, and 52,000 to 85,000.

## A zone's loss and return

| Run of the peak | Worst steal at a server | Failed | Longest wait at the cut | At the return |
|---|--:|--:|--:|--:|
| 37f1635e, 130 s | 41% | 1.1 million | Hidden by the slow machine | |
| With the gap and the window, 110 s | 32% | None | 315 ms | 2.3 s |
| 69878934, 125 s | 61%, and three more over 30 | 5.3 million | It did not keep up until the zone was back | |
| 04fd238c, 600 s, on screened machines | Spells of 60% | None | 766 ms | 113 ms |

In the second, 3,500 slots went back within one second to nodes that each took 700,000 accepts a second of catch-up. Hundreds had no owner at once. Hand-overs and catch-ups have since been paced.

In the third, benching could not help. With a zone away many slots need all three of their members, so each goes at the pace of its slowest. Nodes were benched and given their slots back several times, which I did not trace.

**250 ms is missed.** The cut itself takes time to reach every machine, and in the long run one survivor had 44% of steal just then; I could not separate those from our part.
The waits of 2 to 3.3 s all came with a spell of steal. A node refuses only once its backlog is 0.4 s, benches itself up to a second later, and its clients then pause for up to 0.5 s between tries.
Next: hand a few slots over as soon as a node is crowded while its group is not. Survivors also share a zone's slots unevenly: 1,380 to 1,500 each in one zone, and 1,770 to 2,000 in the other.
