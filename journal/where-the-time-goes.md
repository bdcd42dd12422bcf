# Where the time goes

## The questions, written before the machines were borrowed

1. **How many lone datagrams does the borrowed network carry?** It is a tunnel in each machine. Three servers and three generators answer that.
2. **At full size, where do a request's milliseconds and a server's cores go, and why are the slowest the slowest?** One machine holds a third of the servers, all of which are members of every slot, on a network that takes no time.
   That takes fifteen servers and as many generators.

## Method

`regrid_stage_seconds` times one command in 16 at each stage of its way through a node, and `regrid bench --where` prints that for each span of a run. Its p99 is interpolated between powers of two, and may be half as much again too high.
The cores' time is from `perf record -a -g` at 199 or 299 samples a second, each sorted by its stack. The *floor* is `scripts/floor` in the same run: two bare round trips for a read, and a sync more for a write.

**The network carries 60,000 lone calls a second for each machine.** Its tunnel is one thread, which took 0.3 of a core at 15,000, 0.5 at 30,000 and 0.7 at 60,000. At 100,000 it was full, and calls timed out. The peak needs 150,000 at a survivor.
So **the full size could not be run as lone calls.** Twelve generators sent 450,000 a second as sealed datagrams, from 60,000 clients to 6 million registers. Five more pipelined 1,050,000 over TLS to 14 million, the hot ones among them.
Each server had six cores, with the node on four, so that the tunnel stood in for a network card. Of 42 machines, the ten whose hosts stole most in a trial were left out. It all took 34 core-hours.

## The table

The load is open and lasts 90 s, so what counts is each request's wait. This is one run of 5fa246dc with the timers. A zone of five was cut off at 30 s, and came back at 55. No answer of 175 million was wrong. **1.1 million operations failed**, all of them pipelined.

| Fifteen servers, 1.5 million a second | Before, 5 to 29 s | The cut, to 34 | Away, to 54 | Back, 56 to 66 | Later, 75 to 90 |
|---|--:|--:|--:|--:|--:|
| **The limit**: the floor's p50 for a read; a write, ms | 10.5; 12.0 | 14.1; 15.6 | 14.0; 16.2 | 12.5; 14.7 | 13.4; 15.5 |
| Its p99 for a write | 63 | 104 | 76 | 60 | 83 |
| **A lone call**: p50 of the median second | 17.8 | 49 | 36 | 36 | 27 |
| Its p99 | 136 | 666 | 565 | 380 | 643 |
| A pipelined call: p50; p99 | 23; 228 | 137; 3,064 | 67; 7,766 | 59; endless | 39; 5,439 |
| *In the node, p50; p99:* unread or held back | 0.04; 102 | 0.06; 446 | 0.06; 335 | 0.06; 296 | 0.05; 403 |
| Waiting for a step | 0.5; 41 | 0.7; 62 | 0.7; 102 | 0.7; 154 | 0.7; 120 |
| A read waiting for a majority | 12; 65 | 25; 215 | 26; 202 | 26; 123 | 18; 115 |
| A write waiting for a majority | 13; 71 | 28; 224 | 29; 219 | 28; 125 | 21; 117 |
| Of that, one commit | 1.0; 8 | 1.1; 12 | 1.1; 10 | 0.9; 8 | 1.1; 11 |
| Forwarded, in place of those | 51; 388 | 87; 467 | 77; 462 | 39; 227 | 52; 446 |
| Share that was forwarded | 3% | 16% | 8% | 10% | 8% |
| Waiting to be sent | 0.2; 4 | 0.3; 8 | 0.3; 11 | 0.2; 8 | 0.2; 7 |
| *A serving node's four cores:* computing in the engines | 25% | 23% | 31% | 28% | 29% |
| Computing for clients, links and turns | 14% | 12% | 16% | 14% | 14% |
| Sending and receiving | 9% | 8% | 11% | 9% | 9% |
| Starting commits | 1% | 1% | 1% | 2% | 2% |
| Sleeping, polling and page faults | 3% | 3% | 3% | 3% | 4% |
| Stolen by the host | 5% | 6% | 6% | 7% | 6% |
| Idle: waiting for requests and for peers | 43% | 47% | 32% | 37% | 36% |
| The tunnel, beside those, in cores | 0.7 | 0.6 | 0.8 | 0.7 | 0.7 |

| Phase, in s from its start; read once a second | Half of the machines | 90% | The last | Why that was last |
|---|--:|--:|--:|---|
| Ten survivors take the zone's slots over | Under 1 | About 2 | About 3 | It had benched itself for being slow, and came back only since its slots had no one else |
| They catch the zone up | 31 | 35 | Still at it as the run ended | Not traced. Catch-ups get only spare time |
| Five returned nodes own their slots again | 17 | 29 | 29 | Not traced. Another was benched, and gave all its slots up again |

**Most of the time, machines waited for each other.** Before the cut a typical call took 1.6 times the floor, and nearly all of that is the one round trip to a majority: 12 ms, where a bare one between servers took 6.5.
Frames are [paced](machines.md) on such a network, and the tunnel is 70% busy.

**The slowest 1% are those of two or three slow machines.** Their hosts stole 20 to 38% for spells of many seconds. Such a node holds calls back, refuses them, and then benches itself.
With a zone away it cannot be left out, since many slots then need all three of their members. Sound nodes beside it waited 36 to 55 ms for a majority, and refused calls too, with a third of their cores idle. By my reading, admission takes that wait for a queue of the node's own. Their tunnels were also 80 to 90% busy.

A run just before it, on the same machines, lost no pipelined call. Its slow spells were fewer with the zone away, and it had no earlier load's receipts to drop. Their p99 in the median second was 105 ms before the cut and 85 with the zone away. I had given one generator more lone calls than its tunnel carries, so that run's lone calls and its floor do not count.

### The hard cases that it found

| Case | State |
|---|---|
| **Benching is all or nothing.** A node that is a third too slow gives up all its 1,092 slots, which adds a quarter to four neighbours. Survivors ended with 570 to 2,365 slots, for a mean of 1,638, and the fullest then benched themselves in turn | It now [gives a part at a time](relief.md) |
| **Admission takes a slow peer for its own queue** | [Mended](slow-peers.md) |
| Each node had 220,000 accepts a second at first, for the usual 170,000. That was probably the dropping of the earlier run's receipts, two minutes after it. No run of 30 s sees that | Mended: a busy node [puts that off](chores.md) |

The slow return was [traced later](after-the-thaw.md#a-return-over-a-real-network), on one machine.

I first took the uneven shares for a fault of the placement. But [reserves](fleet.md) level those, and each outlier lay beside a benched node.

## On one machine

`regrid bench peak --where` has the target's load for each surviving core, as lone calls. Its machine has 32 AMD EPYC cores and runs nothing else. This is the best of three runs of 3c534a37, with 0.1% of steal and a worst class's p99 of 8.4 ms.

| Five nodes, 450,000 a second. Means; p99, in ms | Before | The 2 s round the freeze | Two away | The 3 s round the thaw | The 11 s after |
|---|--:|--:|--:|--:|--:|
| **The limit** for a write: one commit, since loopback adds little | 0.39 | 0.33 | 0.32 | 0.35 | 0.42 |
| **A call**: p50; p99 of a usual second | 2.0; 4.4 | 2.5; 28 | 2.4; 6.1 | 3.0; 7.0 | 2.6; 7.5 |
| Unread | 0.07; 0.3 | 0.09; 0.7 | 0.09; 0.5 | 0.10; 0.5 | 0.08; 0.4 |
| Waiting for a step | 0.15; 0.8 | 0.16; 1.1 | 0.16; 0.9 | 0.17; 1.0 | 0.16; 0.9 |
| A read waiting for a majority | 1.1; 3.1 | 1.5; 7.4 | 1.4; 4.4 | 1.6; 4.9 | 1.5; 4.5 |
| A write waiting for a majority | 1.7; 4.0 | 2.1; 8.1 | 2.1; 6.7 | 2.4; 7.3 | 2.2; 6.4 |
| Forwarded, in place of those | 2.2; 5.3 | 3.6; 21 | 3.3; 8.0 | 3.6; 8.5 | 3.1; 7.9 |
| Share that was forwarded | 11% | 16% | 16% | 14% | 30% |
| Waiting to be sent | 0.07; 0.4 | 0.12; 1.8 | 0.10; 0.6 | 0.17; 2.0 | 0.10; 0.5 |
| Cores, of four | 3.0 | 3.3 | 3.5 | 3.6 | 3.2 |
| Of the hottest register's writes in the run, those over 10 ms | 0 | 0.25% | 0.05% | 0.07% | 0.15% |

**Here the machines are busy.** A profile of survivors with one driver each gave 34% of their four cores to sending and receiving, 18% to the engines, 20% to clients, links and turns, 3% to commits and 4% to sleeping and polling. They were idle for 21%.
Sending a reply takes 6.6 µs, of which half is its delivery on loopback. With 1.7 for receiving, 0.9 for the cipher and about 1 for the engines' [floor](straight-path.md), **the least is about 10 µs a call. We take 21 to 23.**

**A typical write takes six times its limit**, since it waits for a turn at every hop. With one driver a frame waited 0.12 ms to leave and 0.28 until the peer's links took it. A shard then waited 0.17 for its step, and a batch needs all four shards.
A commit waits for the one before it. No stage has a long tail of its own: the slowest 1% are forwarded writes, which make two more hops.

In the freeze, nearly all calls are late for 30 to 120 ms, while the owners are replaced. Then each client whose next call goes to a silent node waits for its own timer. That share falls from 20% to 2% in 0.3 s, and no node can help it.

### What was tried

Two nodes stayed frozen, and no variant but the first joined huge pages. All switched between variants each second, so that these met the same host. 7e53d4fd has the switches and the timers of each hop, and 966b1813 removes them. Each figure is the median of eight to ten seconds, in two runs.

| Variant | p50 | p99 | Cores |
|---|---|---|---|
| As it was: one driver apart, and wide for spells when it is behind | 3.4, 3.4 | 8.5, 8.9 | 3.4 |
| Never wide | 3.3, 3.3 | 7.9, 7.2 | 3.3 |
| **Always wide** | **2.6, 2.6** | **7.2, 7.0** | **3.6** |
| Always wide, with turns of 250 µs | 2.5, 2.5 | 8.0, 7.7 | 3.7 |

These had one run each, beside their own baseline.

| Variant | p50 with it; without | |
|---|---|---|
| The driver apart reads and writes its own links | 4.1; 3.3 | |
| Rests a quarter as long | 3.3; 3.3 | 0.2 cores more |
| All workers step on one beat, and the last sends the frames and starts the commit | 2.5; 2.6 | 0.25 cores more, and no better p99 |
| Standing apart once steps take half a core (af46ea06, removed in 0f360c42), in `promo` | 2.6; 2.8 | Three runs: a p99 of 8.6, 10.9 and 12.7, against 9.7, 7.6 and 11.3 |

**I had expected the beat to cut the wait by nearly half.** It shortened each frame's way, but with no core to spare the beat stretched, and took that back.
I had also believed the driver to be the limit. Its steps took under half of its time. It was slow because it had to help with the sockets, which held up all four shards.

So a pool of three or more now goes wide while it is two thirds busy. With all five nodes up that makes no difference: a p50 of 2.1 for 2.2, and a p99 of 4.5 for 4.3.

| The whole peak, in turn: the worst class's p99 | Without | With | Steal, % |
|---|---|---|---|
| **Wide by load** (3c534a37, with the mended pacing) | 14.9, 9.4, 9.6 | **8.6, 8.4, 10.05** | 1.0, 0.4, 0.4; 0.2, 0.1, 0.3 |
| The same by TCP, without credentials, for 12 s | Endless, 362, 90 | Endless, 557, endless | 1.3, 0.4, 0.1; 1.7, 2.6, 2.2 |
| Not wide after 10 ms of backlog (289b6a20) | 14.8, 11.8, 8.4 | 12.7, 9.1, 10.8 | Under 0.2 |
| **Not wide after 256 sockets have waited** (ea5ac792), by TCP, for 14 s | Endless, 212, 61 | 279, 159, 38 | 1.7, 0, 0; 0.2, 0, 0 |

Wide steps cost a twentieth more, which survivors by TCP do not have. The first way to spare them also ended the wide steps in the middle of a failover, and doubled the calls that were late there. Datagrams never make 256 sockets wait.

## At the release

This is one run of b18bcfbc with `--where 5s,11s,13s,21s,24s,34s`. **Its host stole 2.9%, and the worst class's p99 was 14 ms.** [Six runs on a quiet host](figures.md#release-8) had 6.6 to 10.0, but their stages were not kept.
Each cell is the mean over the serving nodes.

| Five nodes, 450,000 a second. Means; p99, in ms | Before | The 2 s round the freeze | Two away | The 3 s round the thaw | The 10 s after |
|---|--:|--:|--:|--:|--:|
| **The limit** for a write: one commit | 0.57 | 0.56 | 0.36 | 0.44 | 0.89 |
| **A call**: p99 of the worst second | 7.3 | 43 | 8.1 | 13 | 18 |
| Unread | 0.07; 0.4 | 0.12; 1.2 | 0.10; 0.5 | 0.11; 0.6 | 0.10; 0.7 |
| Waiting for a step | 0.16; 1.0 | 0.23; 2.1 | 0.16; 1.0 | 0.19; 1.1 | 0.22; 1.7 |
| A read waiting for a majority | 1.2; 4.1 | 2.0; 12 | 1.5; 4.7 | 1.7; 5.9 | 2.3; 9.6 |
| A write waiting for a majority | 2.3; 7.2 | 3.2; 14 | 2.4; 7.3 | 2.7; 7.9 | 4.2; 15 |
| Forwarded, in place of those | 3.6; 7.3 | 5.6; 48 | 3.8; 8.1 | 4.0; 11 | 4.8; 15 |
| Share that was forwarded | 12% | 22% | 17% | 16% | 24% |
| Waiting to be sent | 0.08; 0.5 | 0.25; 4.5 | 0.12; 0.8 | 0.20; 2.6 | 0.16; 1.3 |
| Cores, of four; of those, in steps | 3.0; 0.9 | 3.4; 1.0 | 3.7; 1.0 | 3.7; 1.1 | 3.2; 1.0 |

Most of a call's time is still the wait for a majority, and the survivors use nine tenths of their cores, of which steps take only one. This run's slow seconds came after the thaw, when commits took over twice as long as with two nodes away. The quiet runs had no such seconds.

## What stands in the way

- **Steal.** Six runs of ea5ac792, in turn with release 7, had 340, 12, 20, 12.5, 14.5 and 13.0 ms, at 0.8 to 3.6% of steal. With two nodes away every write needs all twelve cores, so a core that is gone for 10 ms makes most calls late. 1% of the time is the whole allowance.
- **The stall 11 s after the thaw** came back in the first of those, for 0.8 s, and the generator lagged too. The second had a short one at the same time. Three more runs that kept the logs and the kernel's counters did not show it. It was [traced later](stalls.md).
- **Go's collections**, about three in a run, each make 5 to 14% of a second's calls late. A node in a steady state makes only about 1 MB of garbage a second, so they come of tables that grow with the first clients. A higher goal would only move them out of a short run, and was not built.
- **After the thaw** a third of all calls are forwarded, since clients turn back to a node before most of its slots do.
- **The generator** takes 14 to 15 µs a call, so its eleven cores cannot send 700,000 a second on time.
