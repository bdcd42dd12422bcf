# A saturated network

## The problem

On separate machines, losing a zone under load stopped a cluster of 180 nodes until the zone came back. The cause was a guess until
it could be repeated on one machine: 60 nodes in a network namespace, whose loopback has a token bucket of 30,000 packets a second
(`tc qdisc add dev lo root tbf rate 480mbit mpu 2000 burst 200k limit 2000k`), under a rush of 6,000 operations a second. Unlimited,
that rush makes about 55,000 packets a second. The nodes shared four cores of a busy machine, and each figure is one run.

A node sent a frame at every step. Batches therefore grew when its CPU was short, but not when the network was. The queue grew until
it passed the 200 ms of silence, owners were replaced, and the elections and retries kept the queue full after the cause had gone.

## Options

*Zone*: a third of the nodes freeze. *Squeeze*: the limit drops to a third for four seconds, and clients wait 1.5 s before they retry.

| | p50 before the fault | Zone | Squeeze |
|---|---|---|---|
| A frame at every step, 200 ms of silence (19c11e4) | 54 to 170 ms | never recovered | never recovered; 24,000 false takeovers |
| A gap of half the standing queue, and patience that follows it | 136 to 141 ms | normal after 10 s | not run |
| **A gap of the whole queue** (24e0fd1) | 43 to 91 ms | normal after 7 s | normal 4 s after the release; 1 false takeover |

The seconds that remained were the clients' doing. They retried at any node, which took the cluster from 320 links to 2,000;
[scale.md](scale.md) has that half.

A fixed window of frames in flight was not built. With 480 links, four frames each already fill such a queue, and one each would
cost a round trip on a sound network.

## Queues that come and go

The standing queue is the least round trip over 100 ms, so that a hiccup changes nothing. On virtual machines, whose tunnels carry
about 25,000 packets a second, that hardly ever showed a queue, yet p99 was 17 to 26 ms at any load. So the mean was tried as well.
These are p50 and p99 in ms of the median generator, for the rush on 33 machines, one run each:

| Gap | 0.2 million a second | 1.4 million | 2.8 million | Frames a second, at 0.2 |
|---|---|---|---|---|
| None | 6.2, 19 | 11.6, 44 | 16.7, 95 | 11,000 |
| Standing queue only (24e0fd1) | 6.4, 17 | 11, 38 | 15.3, 79 | 10,000 |
| Mean queue, up to twice the base (8e55d36) | 5.9, 13 | 9.5, 32 | 12.4, 56 | 8,200 |
| **Twice that, up to five times the base** | 6.0, 10.8 | 9.2, 24 | 13, 43 | 5,900 |

I expected to pay for the tail with the median, and did not. Within one machine the mean round trip is mostly the peer's own step,
where a gap would only add delay. Tying the gap to the base leaves that case alone.

## A longer path is no queue

At first a busy link forgot its base by only 1 ms in 10 s, on the guess that paths seldom change under load. `regrid chaos` changes them
all the time, and showed the price. Now a level delay lifts the pacing on trial. The saturation figures are with the clients' later
retries, and all are single runs on four busy cores.

| | Unpaced | Base creeps (fe91401) | **Trials** |
|---|---|---|---|
| 20 ms added to each round trip: p50 in ms, during and just after | 48, 9 | 70, 29 | 52, 11 |
| One node up to 300 ms slower: p99 in ms, errors | 467, 0 | 807, 70 | 676, 0 |
| Saturated: p50 in ms before the fault | | 27 to 48 | 26 to 154 |
| Zone: worst second's p99 in ms; no operation failed | | 700 | 750 |
| Squeeze: false takeovers; both recover within 3 s | | 2 | 236 |

A queue that is full is level too, so trials cost something there. That is the lesser harm, since the cluster is overloaded anyway.

## Wrong guesses

- **That longer patience was the fix.** It was the first idea written down, but takeovers were the last and smallest link of the
  chain. Packets were the cause.
- **That the least round trip ever seen would do as a base.** A simulator story adds 20 ms to a running cluster, and its links then
  paced for good. A link at rest now takes any delay as its base.
- **That pacing could not touch the simulator's scenes.** They freeze clocks, which holds a paced frame for ever, so they run unpaced.
- **That a link's return was harmless to announce.** Each one restarted the wait of every ownerless slot. With hundreds of links on
  demand coming and going, that could put a takeover off again and again. Only nodes that share slots do so now.

## No pacing within one machine

"Tying the gap to the base leaves that case alone" was wrong. A busy link's base is its least round trip of a while, which includes a wait for a step at each end, and that passed the 250 µs of a short path. In the rush
each node held back 3,600 frames a second on loopback. The test is now on the shortest round trip that the link has ever had. By itself that gained nothing that could be seen (p50 2.01 against 2.07 ms,
[rush.md](rush.md)). On a real network, the peers' steps still count as a queue that comes and goes. Telling them apart needs the time at which the kernel received a frame.
