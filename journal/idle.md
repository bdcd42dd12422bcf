# What an idle node costs

A fleet has many nodes on each small machine. With the pool of workers, an idle one among 50 took 7 to 10% of a core, against 2% before, and sent no more packets.

Threads' own counters showed that four wakings in five were those of Go's monitor thread. It sleeps while no processor is held. Any system call that the scheduler is told of wakes it, and it
then polls every 20 µs until all processors are idle again. Each step read the kernel's clock by such a call, and the worker then kept its processor for 2 ms, in case more came.

| 50 nodes of `regrid dev`, each change on top of the last | % of a core | Wakings a second |
|---|--:|--:|
| 8df9e75's way | 9.9 | 2,530 |
| Read the clock by a raw call | 3.3 | 480 |
| Park at once if waits are mostly over 2 ms, and do not yield afterwards | 2.8 | 330 |
| The same, in two later runs | 2.1, 2.9 | 300, 320 |
| **Tick on multiples of 50 ms of the wall clock** | 1.25, 1.3 | 195, 205 |

Among 400 nodes the last step went from 2.6 to 1.1%. The first three rows ran side by side on 18 CPUs, and the rest in turn.

After the first two changes the profile was the kernel's: waking a halted virtual CPU for each of 160 heartbeats a second. Neighbours that tick together send together, so one waking serves several.
A wrong clock only loses that gain. Heartbeats every 100 ms would have saved as much, but would have halved the margin before a peer at rest is suspected; I did not try it.
