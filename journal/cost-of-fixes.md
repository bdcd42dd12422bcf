# What the fixes after 80ced39 cost the rush

`regrid bench` with its defaults, on an otherwise idle machine of 32 cores: 80ced39 and 8a9eeec in turn, three runs of 10 s each. No operation failed and no answer was wrong.
On the request's path, 8a9eeec adds a checksum to each frame, the window for a disk's room to each write, and the new rules for ids and expiries. They were not timed one by one.

| In the order of the runs | 80ced39 | 8a9eeec |
|---|---|---|
| p50, ms | 1.94, 1.75, 1.80 | 1.84, 1.90, 1.83 |
| p99, ms | 3.81, 3.10, 3.47 | 3.25, 4.32, 3.13 |
| Longest wait, ms | 63, 7, 10 | 8, 17, 10 |
| Servers' CPU, µs an operation | 39.6, 39.2, 39.1 | 39.5, 39.5, 39.5 |
| Largest node's peak, MB | 321, 329, 331 | 367, 358, 347 |
| Stolen by the host | 1.4%, 0.2%, 0.8% | 0.5%, 1.0%, 0.3% |

The tail follows the stolen time in both, and CPU differs by under 1%. The largest node takes about 30 MB more; why was not looked into.

The next fixes put more on that path: receipts on each link, the backstop on the heap, and two checks before each commit. ed6bd44 and 87dd2c8 ran in turn, in the same way, and no answer was wrong.

| In the order of the runs | ed6bd44 | 87dd2c8 |
|---|---|---|
| p50, ms | 2.75, 1.93, 1.73 | 2.61, 1.84, 1.67 |
| p99, ms | 7.55, 3.57, 3.07 | 6.62, 3.28, 2.78 |
| Longest wait, ms | 63, 12, 14 | 17, 17, 6 |
| Servers' CPU, µs an operation | 38.8, 39.6, 38.9 | 39.0, 39.6, 38.7 |
| Largest node's peak, MB | 328, 385, 405 | 396, 344, 344 |
| Stolen by the host | 8.7%, 0.7%, 0.1% | 6.9%, 0.5%, 0.1% |

No cost shows.

Then came stored outages, deadlines' shifts and detours round narrow links. 9c7d837 and 9570771 ran in turn, in the same way, and no answer was wrong.

| In the order of the runs | 9c7d837 | 9570771 |
|---|---|---|
| p50, ms | 2.54, 2.30, 2.21 | 2.37, 1.86, 1.90 |
| p99, ms | 7.20, 717, 7.13 | 5.70, 4.22, 3.63 |
| Longest wait, ms | 18, 1,516, 55 | 13, 16, 11 |
| Servers' CPU, µs an operation | 39.0, 40.3, 39.5 | 38.9, 39.2, 39.5 |
| Largest node's peak, MB | 412, 401, 419 | 422, 377, 424 |
| Stolen by the host | 6.8%, 9.3%, 4.3% | 5.8%, 1.3%, 1.1% |

No cost shows in CPU or memory. The host was busier in the old build's runs, so the waits do not compare.
A takeover now asks its members about outages, so 9c7d837 and f550e72 also ran with `--kill-at 5s`. The longest waits were 274, 186 and 71 ms before, and 78, 67 and 33 after, with 5 to 21% stolen and no error or wrong answer.

Workers then began to [weigh the heap between turns](bugs/garbage-outruns-the-collector.md). 9a35d90 and 39cc1c8 ran in turn, and no answer was wrong.

| In the order of the runs | 9a35d90 | 39cc1c8 |
|---|---|---|
| p50, ms | 2.72, 2.42, 2.05 | 3.42, 2.13, 1.88 |
| p99, ms | 7.46, 6.05, 4.51 | 10.30, 4.61, 3.26 |
| Longest wait, ms | 48, 22, 11 | 23, 23, 16 |
| Servers' CPU, µs an operation | 39.0, 39.1, 39.5 | 38.3, 39.9, 39.8 |
| Stolen by the host | 6.9%, 5.2%, 2.4% | 11.5%, 2.4%, 0.6% |

At the same stolen time, CPU differs by 1% and the p99 by 0.1 ms.

## In all

80ced39 and 569a353 ran in turn, in the same way. No operation failed, and no answer was wrong.

| In the order of the runs | 80ced39 | 569a353 |
|---|---|---|
| p50, ms | 5.73, 3.52, 3.89 | 4.29, 3.12, 3.82 |
| p99, ms | 17.5, 10.2, 9.86 | 15.9, 7.78, 9.92 |
| Longest wait, ms | 104, 33, 26 | 34, 22, 33 |
| Servers' CPU, µs an operation | 37.2, 38.0, 37.7 | 37.6, 38.3, 38.0 |
| Largest node's peak, MB | 327, 339, 347 | 415, 398, 446 |
| Stolen by the host | 18.5%, 12.3%, 14.4% | 15.8%, 10.7%, 13.8% |

CPU rose by 1%. One node took 60 to 100 MB more, and the others about 20; why was not looked into. The host was so busy that the waits show only that neither build is far worse.
The quietest run of a late build is 39cc1c8's above, with a p99 of 3.26 ms.

The costs in availability and in round trips are in each [bug's file](bugs/README.md), and the [changelog](../CHANGELOG.md) sums them up.

## What each fix of release 5 cost its users

This is the state at ed15fc2.

| Fix | Cost |
|---|---|
| Strict after a power cut | An operator's command when a member stays away or returns empty, or if a slot has two members too few. A power cut while the data file grows can leave a disk in doubt. |
| † A `chmod` or `chown` after a clean stop costs no vote | A file `proof` in the data directory, and one more sync at a stop and when a node falls idle. |
| Restores in place | Two more syncs for the first write after 2 s without one. Moving a directory by a copy counts as a reboot. |
| Pipelines at a stop | A busy stock client that writes without ids holds its node's stop up for 20 s. If its password is withdrawn, it gets `NOAUTH` for as long. |
| Expiries | A key with `EX` or `PX` lasts 1% longer, 250 ms at most. `EXAT`, a script's `TIME` and some `EXPIRETIME`s get `TRYAGAIN` while no majority of clocks agrees. An idle node that holds an expiry or a lease syncs once a second. After a power cut with a member away, an [overdue](../docs/guarantees.md#clocks) key gets `TRYAGAIN`. |
| Memory | A node whose heap nears its share slows or refuses large commands, and stops for a collection if its garbage would not fit. At 256 MiB, writes of 64 KiB run at a quarter to a half of their earlier rate. |
| Catch-ups and moves | They start with 256 KiB and eight slots on the way to a node, and grow from there. Two takeovers of a node fetch at a time. |
| Narrow links | Each new try of a link that is still narrow holds requests up for 0.4 s. A node gets its slots back up to 16 s after its uplink can send the frame that barred it in 0.2 s. That frame counts as half as large after each minute. |
| Leases' lines | A free lease may wait up to 6.4 s for a waiter that was passed before. |
| Full disks | A disk whose data takes 75% of its room, or 40% in one hash tag, takes no more even when it is needed. Beside a full disk, growth waits for a member that was away to catch up. |
| Btrfs | It keeps no checksums of a node's files, and does not mend them from a mirror. The node finds such damage itself, and is refilled. |
| Imports | Versions start at 4,096 for each millisecond since 2027, or higher. A file that was exported after an import waits until that import is 17.5 minutes old. |
| `upgrade finish` | One that fails can leave some nodes unable to go back. Status names them. |
| The packages | A round trip for each write of one key under the caller's own id, and for a pipelined read before a write of its key. `wait` polls every 50 ms in JavaScript, and opens a connection in Python. A subscriber takes 2 s to leave each further frozen node. A write of over 64 KiB outlasts only one node's freezing. `SCRIPT EXISTS` gives 0 until the client has sent the script. |
| `/readyz` | It stays 503 while a dead newcomer holds up moves. |
| The log | Lines are dropped while it is not read. |
| Checksums | 8 bytes a frame, and about 19 a line of an export |
| The rush | About 1% of CPU, and 60 to 100 MB on the largest node |
| The upgrade | Until it is finished, a takeover needs a round trip and a sync more. A majority that needs an upgraded node which has just restarted or been cut off waits for an upgraded one to take the slot over, and old nodes can answer `CLUSTERDOWN` for some seconds. Four of five that include such a node need `resume`, from release 3 too. From release 3, each commit takes one more block, and none is asynchronous. |

## The fixes of release 7

`regrid bench rush --duration 20s` ran on f835d525 and 4d17e9e7 in turn, on 32 cores and without credentials. Each run checked nine million answers, and none was wrong.

| | f835d525 | 4d17e9e7 |
|---|---|---|
| Servers' CPU for an operation, µs | 38.8, 39.7, 38.6 | 39.4, 38.6, 38.7 |
| p99, ms | 8.3, 15.3, 9.6 | 29.1, 8.9, 5.9 |
| Time that the host stole | 3.7%, 15.3%, 12.6% | 18.6%, 1.8%, 5.0% |

The CPU shows no cost. The host was too busy for the waits to show one either way. With credentials a receipt is larger, and that was not timed.

The same ran again on 004c81c5, with no wrong answer. On both builds the waits rise with the stolen time.

| | f835d525 | 004c81c5 |
|---|---|---|
| Servers' CPU for an operation, µs | 39.2, 38.7, 39.0 | 39.1, 39.0, 39.2 |
| p99, ms | 4.9, 6.0, 4.2 | 7.2, 3.9, 5.1 |
| Time that the host stole | 3.2%, 5.0%, 1.5% | 6.0%, 0.9%, 2.8% |

And on 8a0cacb9, which has the queue for each key and the shared replies. No answer was wrong.

| | f835d525 | 8a0cacb9 |
|---|---|---|
| Servers' CPU for an operation, µs | 42.2, 38.6, 38.2 | 39.0, 38.6, 38.9 |
| p99, ms | 8.3, 3.5, 4.5 | 4.0, 3.4, 3.9 |
| Time that the host stole | 3.2%, 0.4%, 0.1% | 0.6%, 0.1%, 0.6% |

## The fixes after release 8

The peak ran on 1646c02a and on the fixes in turn, on a quiet machine of 32 cores: 450,000 calls a second on 6 million registers, from 40,000 connections with credentials, at nodes of four cores. No call failed, and no answer was wrong.

| | 1646c02a | 523bd3ba |
|---|---|---|
| p99 of the worst phase, ms | 11.26, 6.72, 7.97, 7.58 | 8.83, 8.38, 9.66, 7.52 |
| Longest wait, ms | 129, 125, 177, 72 | 70, 254, 132, 266 |
| Servers' CPU for an operation, µs | 30.3, 29.3, 29.8, 28.9 | 29.9, 30.0, 30.3, 30.1 |
| Time that the host stole | 0.1%, 0%, 0.3%, 0% | 0%, 0.1%, 0.5%, 0.1% |
| The generator's lag at p99, ms | 0.45, 0.37, 0.53, 0.36 | 0.37, 0.39, 0.97, 0.37 |

Earlier, 90836410 had 9.09, 44.29 and 8.06 ms beside 8.19, 8.38 and 8.45, with 4, 0 and 0 s stolen beside 6, 6 and 0. The 44 ms were not traced.

So the CPU shows a cost of under 2%, which is within the spread, and the longest waits may be worse. A node's resident memory is about 100 MB more. **The bench loads its registers in about 12 s, where it took 6.** That was later [traced](stock-pipelines.md) to the node's [count of the room for replies](bugs/node-drops-what-a-pop-has-taken.md).
