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
