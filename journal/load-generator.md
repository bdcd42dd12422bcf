# The load generator

The rush needs 40,000 real connections and 300,000 operations a second, with every answer checked, on about ten cores.
All figures here are single runs of 1 to 4 s on five cores of a 32-core machine that was heavily shared (load average
40 to 145). They are good for large ratios only. Own lag was 0.5 to 15 ms at p99 in these runs; whether it stays under
1 ms at full load on a quiet machine is for each run's report to show.

## Processes, and checks across them

A process may hold 20,000 files, so there must be several. That threatens the checks: "no reply is older than one seen
before" is weak if each process knows only its own replies. The options, of which only the last was built:

| Option | Why not |
|---|---|
| Disjoint keys for each worker | The ten hot registers must take everyone's traffic. |
| Record the history and check it afterwards | 45 million records for a rush that outlasts the retry window. `regrid chaos` does this at lower rates. |
| **One cache line a register in shared memory, under a spin lock** | Chosen. A table of recent (register, version) facts catches two values or two writers for a version, and a sum of hashes shows that the adds returned 1 to n once each. |

With all checks, a pipelined operation cost the generator 0.9 µs on one hot register (765,000/s on 0.68 cores), 1.9 µs in
the counters rush and 3.6 µs spread evenly at a low rate. The tests run it against a server that tells 16 kinds of lie.
One of them first failed because the ten quoted examples were all consequences of the first wrong answer; the report
now quotes one example for each broken rule.

The routing table is in the same memory. The coordinator alone refreshes it, twice a second, so a failover causes no
burst of topology requests.

## The cost of an unpipelined operation

One worker at 30,000/s over 4,000 connections. A profile put 78% of its time in the kernel, which on loopback includes
delivering the request and waking the server.

| Waiting by | Cores |
|---|---|
| `ppoll` and `epoll_wait` through Go's scheduler | 0.74, 0.79 |
| The same as raw system calls (kept) | 0.77, 0.77; later 0.63, 0.75, 0.77 |
| A 50 µs sleep that ignores the sockets, then `epoll_wait` | 0.68, 0.69, 0.73 |

The guess that wake-ups were the main cost was wrong. Raw calls help only a nearly idle worker (one caller: 0.17 cores
before, 0.11 after). The sleep was within the noise and adds to every measured wait, so it was dropped uncommitted.
At 60,000/s one worker was saturated, at 16 µs an operation. The default is a worker for each 25,000/s.

## Mistakes in measuring

- Counting operations by the second in which they were due showed "49,943 ops/s answered" for a cluster that was
  falling behind by 0.4 s each second. Rates now count completions; waits are still grouped by due time.
- 10,000 operations a second for each core overloaded a five-core run (p50 1.6 s). Small machines now get half that:
  on two cores, 10,000/s ran at p99 40 ms.

## Being fair to the peers

- **Valkey** first did 2 writes a second for one caller, each waiting up to a second in `WAITAOF`. That fits a replica
  answering the primary's request before its fsync and then only on its one-second timer. A side connection that repeats
  `WAIT` with a 1 ms timeout makes the primary ask again: 220 writes a second. With 1,024 callers on 64 connections it cut
  the longest wait from 913 ms to 15 ms.
- **etcd** with 1,024 callers on one counter did 17 adds a second with backoff capped at 128 ms, and 61 with a cap of
  2 s. One caller did 303 and 208 in the same two sittings.
- etcd's client inside `regrid` would have put gRPC in the product, and needed a second engine beside the event loop. A
  bridge from RESP, in a module of its own, gives etcd the same arrivals and checks. It costs etcd one loopback round
  trip, not measured apart, and spares it the 4,000 connections.
