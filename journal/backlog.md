# An owner with more work than time

Scripts are now counted, not timed ([interpreter.md](interpreter.md)), and the front refuses early ([early-refusal.md](early-refusal.md)).

## The problem

On separate machines, one register through 1,000 nodes collapsed in one run of three. I guessed that the owner ran forwards whose senders
had given up, and planned to refuse them by the age in the frames' stamps. A cheaper way to overload an owner showed something worse. With a
Lua script of 150 µs, 2,000 unpipelined connections were enough to stop all five nodes.

The front's [pacing](overload.md) does nothing for unpipelined connections, and a step ran every forward that it had read. So a step took
300 ms, the owner was taken for dead, and all of its 3,277 slots moved. The successor then got the same forwards, sent again. Refusing by age
would not have helped, since the forwards were fresh when the long step began.

## Options

Five nodes shared ten cores. Each load is a closed loop of unpipelined connections to all nodes, which pause for 100 ms after an error. Beside it,
20 light clients add to keys of their own. The generator was a throwaway program. One run each; the figures are from the last seconds of 5 to 10.

| Load | Design | Served a second | Light clients |
|---|---|--:|---|
| One 150 µs script, 8,000 connections | No bound (2a45473) | 0 | p99 0.8 to 2 s; a third or more fail |
| | **A bound on each step's work** | 6,300 to 7,100 | p99 11 to 18 ms |
| 2.5 ms scripts on 100,000 keys, 4,000 connections | A queue for each slot (68bbabd) | 1,700 | nearly all fail |
| 1 ms scripts, 8,000 connections | **A queue for each register, and a budget for cheap operations** | 4,400 | p99 68 to 76 ms |
| Transactions of 900 float additions, 1,000 connections | Work estimated from bytes alone (68bbabd) | 0 to 21 | p99 0.8 to 1.3 s |
| | **Steps counted too** | 410 to 460 | p99 22 to 52 ms |
| Reads of 1 MB, 2,000 connections | The bound alone (68bbabd) | 140 to 1,400 | p99 0.8 to 1.2 s; most fail |
| | And waiting for jammed links | 2,900 to 6,500 | p99 360 to 800 ms |
| | **And a window of 4 MiB** | 5,000 to 5,300 | p99 38 to 52 ms |
| Writes of 200 KB, 1,000 connections | The bound alone (68bbabd) | 700 to 1,400 | p99 510 to 810 ms, with errors |
| | And waiting for jammed links | 600 to 740 | p99 0.9 to 1.3 s, with errors |
| | **And the window** | 1,500 to 1,700 | p99 77 to 190 ms |

Some of the reads were of keys that had not been written yet, so that row compares designs and is no bandwidth.

The core has no clock, so it adds up estimates. Scripts are the exception: the interpreter times them anyway. The simulator runs none, so
its seeds still replay.

## Wrong guesses

- **That a queue for each slot is fine enough.** With a thousand scripts waiting at an owner, a third of its slots had one.
- **That turns enforce the deadline.** A lap over all queues took 400 ms, so a queue's second operation was refused after 800. A timer now
  sweeps them.
- **That the network was where large writes queued.** It was the disk, and only the window helped. The signal from the links stays for
  what the window cannot see: replies that have left the core, and forwards that have not reached it.

## Order

A write that is sent again could now have its first try still waiting in a queue, where the warning ahead of the resent requests would find no
receipt. So anything from the same link in the register's queue counts as "may have run". At first any queue did, which would have given `UNKNOWN` to
most pipelined writes to a hot register after a failover.

## Left

- While a node's memory grows by hundreds of megabytes a second, steps still take up to 0.5 s and light clients get errors. 4,000 clients that
  made 500 values of 1 MB did that for five seconds. The profile shows 43% in the kernel's clearing of new pages, which is slow on this
  virtual machine and which no estimate from bytes can know.
- The collapse through 1,000 nodes has not been run again. If its cost lay in frames and not in operations, this does not cure it.
