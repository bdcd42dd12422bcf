# Loads that we had not tuned to

Five nodes of four cores on a quiet 32-CPU virtual machine, with 2 million registers. Unless a row says otherwise, it has 300,000 operations a second on 40,000 connections.
Each is one run of 4 s after 2 s of warm-up, so the file was still growing. Every answer was checked, and none was wrong or failed.

| Load | p50 ms | p99 ms | CPU µs | Disk bytes a write | Steal % |
|---|--:|--:|--:|--:|--:|
| The rush | 1.6 | 2.9 | 38.3 | 1,178 | 0 |
| Keys of 8 to 200 bytes | 1.9 | 3.2 | 39.5 | 2,281 | 0.1 |
| Hot keys that move every 2 s | 1.8 | 3.4 | 39.3 | 1,097 | 0.1 |
| Three replicas | 1.5 | 2.8 | 38.9 | 802 | 0.2 |
| Leases, spread evenly | 2.1 | 3.8 | 40.0 | 1,063 | 0.1 |
| The rush beside 100 MB/s of rewrites | 3.8 | **7.9** | 40.7 | 6,228 | 0.2 |
| Values of 8 B to 1 KB, spread evenly | 3.4 | **10.4** | 49.7 | 5,788 | 1.2 |
| One Go client with 4,096 callers, spread writes: 475,000 a second | 5.2 | 12.0 | 19.0 | 610 | 0.1 |
| The rush through one Go client | 1.8 | **40** | 33.4 | 1,105 | 0.1 |
| The rush at 200,000 a second through 2,000 Go clients | 2.0 | 6.8 | 55.7 | 1,381 | 0.2 |

**The worst gap is the shared disk.** The values and the rewrites both put most of a gigabyte a second on it, about half of that carried. [carry.md](carry.md#small-registers-beside-large-ones) has what was done about it, before these runs, and what was not.

**One Go client** had a p99 of 40 ms with the generator's own loop 28 ms behind, in the same process. A run of 10 s on another machine showed that in its first two seconds only, and then 2.3 to 7.1 ms.
The cause is probably the start of thousands of goroutines and the growth of the heap. It was not profiled.

**A slow sync**, by a build that sleeps 5 ms in each, on three cores a node: the rush at 170,000 a second had a p50 of 10.1 ms and a p99 of 13.5. A write waits for the commit under way and then for its own, so that is about what one commit at a time allows.
Spread writes made 1.02 million a second, at a p99 of 31 ms, which is no less than with a quick disk.

A disk with capped operations and bytes was not tried.
