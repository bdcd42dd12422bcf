# Release 6 beside release 5, and release 7 beside 6

The manual once had these comparisons. Release 5 is ed15fc2, and release 6 f835d525. They took turns, and each cell has all three runs, in order. Waits are in ms.
[The manual](../docs/performance.md) has the method, and [figures.txt](figures.txt) each run.

## A zone goes silent

40,000 connections send 450,000 operations a second to 6 million registers for 30 s, and two of the five nodes freeze for 10 s. The figure is the p99 of the slowest kind of operation.

| Row | | Release 6 | Steal | Release 5 | Steal |
|---|---|---|---|---|---|
| `silent` | A third of the load is on ten registers | 1417, 65, 15 | 2, 0, 0 | 5014, 2146, 408 | 5, 0, 0 |
| `silent-fixed` | The same, and each client keeps to one node | 167, 30, 14 | 1, 0, 0 | 3047, 2834, 2015 | 2, 0, 0 |
| `peak` | One register takes 100,000 a second | 483, 25, 14 | 4, 0, 0 | 7963, 2769, 549 | 5, 0, 0 |

![The p99 of each second of silent, in three runs of each release](p99-by-second.svg)

This load nearly fills the three survivors. On a quiet host, most long waits come as the nodes freeze and as they return. With a little steal the survivors fall behind.

## The rush

40,000 connections send 300,000 operations a second to 2 million registers for 5 s. Two thirds go to ten registers.

| Row | | Release 6 | Steal | Release 5 | Steal |
|---|---|---|---|---|---|
| `rush-4` | p50 | 2.1, 2.0, 2.0 | 0, 0, 0 | 578, 1.7, 1.7 | 42, 0, 0 |
| | p99 | 4.7, 3.5, 3.5 | | 3244, 2.9, 3.1 | |
| `rush-2` | p99 on two cores a node | 5.9, 5.7, 4.4 | 0, 0, 0 | 1163, 3.5, 4.2 | 20, 0, 0 |
| `noise` | p99 while a tenth of each core is taken, in bursts of 4 ms | 14, 7.9, 8.1 | 10, 0, 1 | 2114, 8.0, 8.8 | 47, 0, 0 |
| `bulk` | p99 beside 100 MB/s of 64 KB writes, which share its commits | 9.2, 9.3, 8.0 | 0, 0, 0 | 1466, 8.4, 7.9 | 9, 0, 0 |
| `killed` | Longest wait when the busiest node is killed | 29, 23, 54 | 3, 0, 1 | 1012, 26, 23 | 28, 0, 0 |
| `frozen` | Longest wait when it freezes | 59, 56, 52 | 0, 0, 1 | 114, 54, 62 | 2, 0, 0 |

The first version of regrid, 7b7b6a5, had a p99 of 1524, 467 and 762 in `rush-2`, under its own load generator. In turn with it, release 6 had 4.2, 5.2 and 4.9.

`rush-750` raises the rate in steps of 3 s. Release 6 waits longer than release 5 at 300,000 a second, and on a quiet host less from 400,000 to 600,000.
At 750,000 it is worse: its p99 was 856, 151 and 291, against 1057, 38 and 50. Most of that wait passed in the load generator, which had fallen behind.

![The rush's p99 against its rate, in three runs of each release](p99-by-rate.svg)

### Release 7

`regrid bench rush --duration 20s` ran on both releases in turn, on 32 cores and without credentials. No answer was wrong, and no cost shows.

| | Release 6 | Steal | Release 7 (8a0cacb9) | Steal |
|---|---|---|---|---|
| Servers' CPU for an operation, in µs | 42.2, 38.6, 38.2 | 3, 0, 0 | 39.0, 38.6, 38.9 | 1, 0, 1 |
| p99 | 8.3, 3.5, 4.5 | | 4.0, 3.4, 3.9 | |

## Other loads

These runs last only 2 s, so they can miss rare stalls.

| Row | | Release 6 | Steal | Release 5 | Steal |
|---|---|---|---|---|---|
| `single` | p50 of one caller's writes | 0.6, 0.6, 0.6 | 0, 0, 0 | 0.7, 0.6, 0.6 | 0, 0, 0 |
| `idle` | Percent of a core that an idle node takes | 2.6, 2.6, 3.5 | 0, 0, 0 | 4.8, 3.9, 2.9 | 0, 0, 0 |
| `stepped` | Worst p99 as the rush, pipelined on 110 connections, rises from 0.3 to 2.5 million a second | 24, 8.5, 15 | 0, 0, 1 | 1417, 276, 195 | 3, 0, 0 |
| `spread-4` | Millions of writes a second, spread over 2 million registers | 1.84, 1.90, 2.01 | 1, 1, 0 | 1.23, 1.38, 1.42 | 0, 0, 0 |
| `alone-4` | The same on one node, with one copy | 1.05, 1.13, 1.11 | 0, 0, 0 | 0.88, 0.98, 0.92 | 0, 0, 0 |

## Separate machines

| `rush --gather 500us` on five servers; three runs of 12 s, in turn | | p50 | Times the floor | p99 |
|---|---|---|---|---|
| 300,000 a second | Release 6 | 8.2, 8.8, 9.7 | 1.2, 1.4, 1.3 | 42, 25, 29 |
| | Release 5 | 6.7, 11.5, 9.1 | 1.6, 1.7, 1.3 | 19, 29, 43 |
| 1 million | Release 6 | 12.8, 13.4, 16.9 | 2.1, 2.1, 2.0 | 50, 65, 144 |
| | Release 5 | 22, 32, 17 | 2.9, 3.9, 3.3 | About 3,000; 4,900, with failures; 115 |
