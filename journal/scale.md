# Scale

The figures and the machines are in [docs/scale.md](../docs/scale.md). Each number is one run. The plan was for 116 machines, but
only 22 started, for twenty minutes, so most misses have a diagnosis from counters and code, and no profile.

## A lost machine took the cluster down

With 180 nodes on 18 machines at 50,000 operations a second, one machine was cut off. The whole cluster then failed for 45 s,
also after the machine was back: 680,000 operations timed out, at 75% CPU. At 2,600 a second the same fault cost 266 ms.

I had guessed that links on demand were free when idle. But one forward asked for a second of heartbeats in both directions, 40
frames. Retries go to any node, so each node could soon be talking to all 179 others. That is work which grows with the cluster.

| | One machine lost | A zone lost as well |
|---|---|---|
| A forward asks for 1 s of heartbeats | no recovery under load | the same |
| It asks for them only while it is out (kept) | two bad seconds (p99 799 and 229 ms), then normal; no operation failed | no recovery until the zone was back |

The second build also takes wanted slots over first, so the credit is shared. The zone is still a miss. Next ideas: lengthen the
200 ms of silence when many peers are late at once, and have clients retry at a slot's members, with a growing pause.

## Moves

Five machines to ten and back, at 50,000 operations a second. The p99 of a second was 10 to 17 ms before.

| | Growing | Shrinking | Time for both |
|---|---|---|---|
| 64 slots at a time | 25 to 48 ms | 30 to 116 ms | 10 s |
| Four at a time while busy, and a scan of all slots only every 250 ms (kept) | 11 to 28 ms | 31 to 59 ms | 49 s |

Four at a time alone did not help, on two shared cores of one machine: p99 stayed at 60 to 150 ms for five times as long. Each
finished move made the owner scan all 16,384 slots again. Growing now about doubles p99, and shrinking is still a miss. Next idea:
the five that stay both receive copies and take over the clients' slots, so bound the moves by receiver, not by owner.

## Fan-in

One register through 180 nodes made its owner send 35,000 frames a second on 179 links, at 0.8 of a core. It still answered 193,000
a second, but p99 was 221 ms, against 6.8 ms straight to the owner. So the cost is in packets, and it is not fixed.

- **One frame of forwards in flight on a link** was written, but its run failed to start, so it was not kept. At 1,000 nodes each
  link has a request only every 5 ms, which leaves little to gather.
- **A bounded set of relays** is the next idea. It should carry whole frames, whose numbers already expose one that was overtaken,
  and end the link at a gap. Relaying single requests would let a stuck write land behind its own resending.

## Ten times the rush

2.7 million a second was the most on 18 machines. Two of the four generators were themselves 0.3 to 0.4 s late by then. With spread
writes a node stops at about 1.3 cores, which points to its one core thread. A second node on each machine added only 13%, with
the machines three quarters busy, and nearly half of that outside the nodes. Next: more machines, and a profile on a network
that is not tunnelled.

## Which build

The figures at rest, of throughput and of faults under light load are from before c6c3928, which shortened the heartbeats. Those
for one register and for faults under the rush have that change. The paced moves were measured before it, and joined it in f1e1207.
