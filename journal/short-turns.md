# Short turns, and no garbage

## The problem

With [datagrams](datagrams.md) the survivors carried the peak, but its worst p99 was 266, 23 and 20 ms. Even with all nodes up the median was 3.5 ms, where a commit takes 0.5. And every few seconds one had a p99 of 15 to 25.

## Method

A 32-core virtual machine that ran nothing else, with credentials, at 450,000 a second. *Three* is three nodes of four cores, which stand for the survivors; *five* is the healthy cluster. There was no fault.
Each node had switches, which all flipped together several times a second, and timed one request in eight at each stage. So variants met the same host. A wait here is from the packet's arrival until its reply is sent.
The commit "poll, node: try other shapes of the workers' turns" has the switches, and the next removes them.

## The stalls were Go's collector

Nearly every turn of over 8 ms ended within 20 ms of a collection, of which each node had one in about 3.5 s. Marking takes CPUs from workers that are pinned and 80% busy, and with a zone away every write needs all three nodes.

Two fifths of the garbage was one call: `chacha20poly1305.New`, which puts its 32 bytes on the heap, twice for each request. Most of the rest was tables that grow once.

| Option | |
|---|---|
| Keep a cipher for each ticket | State for each client, and a miss for each packet |
| Build the cipher from `chacha20` and `poly1305` | The first has no assembly for amd64, and the second is deprecated for such use |
| **Overwrite the key of one cipher** | It leans on the library's layout, which is checked as the cipher is made |

With that, and a heap that may grow to five times what is live, three nodes had 2 or 3 collections between them in 20 s, where they had had 11 to 13 in 17. The two were not measured apart.

## The wait is a multiple of the driver's round

| Microseconds, three nodes | In the kernel's queue | Until a step | In the engine: a read | A write | A forwarded call | Until it is sent |
|---|--:|--:|--:|--:|--:|--:|
| As it was | 190 | 320 | 2,060 | 2,730 | 5,180 | 390 |

A read needs one round trip and no disk, yet took 2 ms. The driver was 80% busy, and a round of its four shards took 0.4 to 0.5 ms. It read its links before a round and wrote them after it, so each hop cost one round and a half.
Most of the hottest register's calls are forwarded, so that class had the worst p99.

The engine's profile is flat, and a step already folds all of a hot key's operations into one state. So I left the engine alone, and changed when its results leave.

The table has the median of forwarded calls, in ms, in three runs of three nodes. The cores are those of the first.

| Variant | Median | p99 | Cores a node |
|---|---|---|--:|
| As it was | 6.9, 5.9, 4.2 | 13.0, 9.6, 7.9 | 3.28 |
| Without pacing of frames | 6.2, 5.8, 4.3 | 10.7, 9.7, 7.4 | 3.28 |
| That, and the driver reads and writes its links in mid-round | 5.9, 5.6, 4.2 | 10.5, 9.2, 7.6 | 3.50 |
| The others do that for it, and start its commits; it passes frames on after two shards | 4.6, 3.7, 3.0 | 12.8, 6.5, 5.1 | 3.53 |
| The same after 200 µs, and it sends replies while it has nothing to step | 4.5, 3.6, 3.1 | 9.4, 6.9, 5.9 | 3.50 |
| **The same, with 200 µs at least between rounds** | **4.6, 3.7, 3.2** | **8.9, 6.8, 5.4** | **3.44** |
| No driver: each worker steps its shard every 250 µs, and serves one batch at a time between | 3.8, 3.3, 3.1 | 11.7, 5.7, 4.7 | 3.75 |
| The same every 150 µs | 5.2, 3.6, 2.8 | 12.9, 8.7, 8.1 | 3.93 |

- **Leaving the links to the others gains little by itself.** In an earlier run that gave a read 2.3 ms for 2.4, since the others looked at the kernel only between turns of up to a millisecond. They now look every 30 µs, and a hand takes 100 µs at most.
- **Passing results on early gains little by itself**, since the system calls then lengthen the round. Only both together pay.
- **Stepping on all workers has the shortest waits on a quick host.** But it takes 0.3 cores more, and those are half of what a survivor has left for a failover's backlog. On the slowest host its replies queued.
- No gap between turns, a driver that never helps, and never going wide changed nothing or did harm. Pacing stays.

The driver now stands apart from a load of 2 cores, not 2.5, since five healthy nodes at the peak have about 2.1.

## The peak

`regrid bench peak`, in turn. Both builds have the mended collector.

| | Before | After |
|---|---|---|
| Worst class's p99, ms | Over 346, 109, 31 | **13.6, 13.6, 19.8** |
| Median of all | 4.7, 4.0, 3.2 | 3.0, 2.9, 3.2 |
| Steal, % | 2.4, 0.9, 0.0 | 0.7, 0.1, 0.7 |
| Servers' µs an operation | 28.5, 27.6, 25.6 | 30.1, 29.9, 30.6 |

A healthy second now has a p99 of about 5 ms, and one with the zone away 7 to 10. What is left is the second of the freeze, and six after the thaw.

## Where the peak stands

These are nine runs of one server's code, e14e6ea5, in two sandboxes. It also has the [shorter suspicion](failover.md), the [gentler thaw](thaw.md) and [shedding](shedding.md).

| Steal, % | Worst class's p99, ms |
|---|---|
| Under 0.5 | 395, 15.1, 14.1, 11.2, 11.7 |
| 3 to 10 | 565, 518, endless, 34 |

Three later runs, of 28167a5f in turn with release 7, had **12.5, 9.7 and 10.9** with no steal. [The record](figures.txt) has them, and the other rows of that build.

- **The roofline.** Three survivors have 27 µs for each operation. They saturate at about 580,000 a second, so a host that is a fifth slower leaves them nothing.
- **The profile** of a survivor, before the short turns: the kernel has 35%, of which half is `sendmmsg`. On loopback that also delivers the packet. The engines have 38%, and opening and sealing 3%.
  The largest function is the prefetch, with 11%, from over a dozen callers. The next in our code has under 1%. So what is left is misses, and no one place.
- **The freeze** takes much of the 1% that may be slow. Each client that calls a silent node before a hint reaches it waits 10 ms for that alone.
- **After the thaw** the p99 stays at 7 to 10 ms for the rest of the run, where it was 4 to 5 before the freeze. Catch-ups and hand-overs go on throughout. In other runs the disk's traffic meanwhile rose from 120 to 310 MB/s.
- **A stall is not explained.** The run of 395 ms, and one of the build before, stalled for 0.5 to 1 s about 11 s after the thaw. Nodes answered `CLUSTERDOWN`, and the generator lagged too. Six more runs with the logs kept did not show it. The shared disk is a guess.
- **By TCP without credentials** d3753c6e had endless, 179 and 2,064 ms, in turn with release 7's endless, 59 and endless. That host was too unsteady to tell whether short turns harm TCP.
