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
| They catch the zone up | 31 | 35 | Still at it as the run ended | Catch-ups get spare time, and it had none |
| Five returned nodes own their slots again | 17 | 29 | 29 | Its neighbours were the slow ones. One other gave all its slots up again |

**Most of the time, machines waited for each other.** Before the cut a typical call took 1.6 times the floor, and nearly all of that is the one round trip to a majority: 12 ms, where a bare one between servers took 6.5.
Frames are [paced](machines.md) on such a network, and the tunnel is 70% busy.

**The slowest 1% are those of two or three slow machines.** Their hosts stole 20 to 38% for spells of many seconds. Such a node holds calls back, refuses them, and then benches itself.
With a zone away it cannot be left out, since many slots then need all three of their members. Sound nodes beside it waited 36 to 55 ms for a majority, and took that for a queue of their own. So they refused too, with a third of their cores idle.

A run just before it, on the same machines with less steal, lost no pipelined call. Their p99 in the median second was 105 ms before the cut and 85 with the zone away. I had given one generator more lone calls than its tunnel carries, so that run's lone calls and its floor do not count.

### The hard cases that it found

| Case | State |
|---|---|
| **Benching is all or nothing.** A node that is a third too slow gives up all its 1,092 slots, which adds a quarter to four neighbours. Survivors ended with 570 to 2,365 slots, for a mean of 1,638, and the fullest then benched themselves in turn | Open. It should give up a part at a time |
| **Admission takes a slow peer for its own queue** | Open. Its target should follow the wait for a majority that no backlog of its own explains |
| Two minutes after a load, dropping its receipts added 50,000 accepts a second to each node's 170,000. No run of 30 s sees that | Open. See [receipts](receipts.md) |
| A link that is made again under load never shows how short its path is, and so was paced for good | Mended: the length outlasts the link |

I first took the uneven shares for a fault of the placement. But [reserves](fleet.md) level those, and each outlier lay beside a benched node.
