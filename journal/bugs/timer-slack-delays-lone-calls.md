# On idle cores, a lone call took 8 ms

**Found** while blocking pops were timed: a push reached its waiter after 15 or 19 ms, always near a multiple of 4. Release 7 has it too. It took a node with a worker for each of two or more CPUs, and little else to run there, so `regrid dev`, the tests and every run under load missed it.

**Wrong guesses.** That nodes which share cores spin against each other: one node did it too, at 4% of a core. That the machine's timers were coarse: another program slept for 57 µs.

**Cause.** `strace` showed a sleep of 3 µs that took 3.7 ms. The [wide timer slack](../fleet.md) that is meant for Go's monitor was every thread's. Go's scheduler sleeps that long before it steals a goroutine from a running thread. Meanwhile it counts as searching, so no other thread is woken, and none watches the sockets.

**Fix.** At its start a node takes each thread in turn, and gives it the default slack. The monitor runs no goroutine, and so keeps the wide one. It starts a thread only if none is idle, so twelve spare ones are made.

Median milliseconds of `redis-benchmark -c 1 SET`, on three cores with the caller, three runs in turn:

| | One node | Three nodes | An idle node's switches a second |
|---|---|---|---|
| Before | 7.9, 7.9, 7.9 | 8.2, 11.9, 8.1 | 197, 203, 211 |
| No slack at all, which gives up what it gains in a crowd | 0.29, 0.24, 0.15 | 0.31, 0.22, 0.20 | 298, 265, 285 |
| All threads locked at once, with all processors | 7.9, 7.8, 7.8 | 0.34, 0.43, 0.49 | |
| **One thread after another, on one processor** | 0.31, 0.16, 0.13 | 0.20, 0.25, 0.35 | 244, 237, 249 |

In the third row two to four threads stayed wide, and one is enough. Probably each new thread had started the next before it had its own slack. An idle node took 9 to 11 ms of CPU a second, for 8 to 9. In the first two seconds after its founding, a lone node still had medians of up to 3.8 ms; why was not found out.

Fifty nodes on one core settled in 37 and 38 s, for 47 and 41 before.

**Left.** If more goroutines block in system calls than there are spare threads, the monitor starts a wide one, which stays.

**Test.** `TestOnlyTheRuntimesMonitorHasAWideTimerSlack` fails without the fix.
