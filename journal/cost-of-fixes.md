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
The costs in availability and in round trips are in each [bug's file](bugs/README.md), and the [changelog](../CHANGELOG.md) sums them up.
