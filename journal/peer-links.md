# Peer links, and who drives the core

Who reads the links and drives the core has since changed: see [workers.md](workers.md). The failure detector is now that of [mechanisms.md](mechanisms.md#one-failure-detector).

## The problem

A read is one round trip between nodes, and a write one round trip and one sync. On a fast network, most of a read's time is
threads waking threads. The usual Go layout has a reader goroutine, an event loop and a writer goroutine for each hop, so a
message wakes up to three threads on its way through a node. Heartbeats take the same path, and a node at rest has a budget of
3% of a core. The first cluster that ran used 3.2% (one node, 10 s, just after founding).

## Options

Commit 28acb55 has them all, selected by `LINK_EXPERIMENT`. The baseline is:

- whoever brings an input to an idle core (a link's reader, or the goroutine that has just synced a commit) runs one step itself;
- that step writes to the sockets without blocking, and a goroutine is started only for what the kernel will not take;
- those reads and writes are raw system calls, of which the Go scheduler is not told.

Seven three-node clusters ran side by side on the same four cores, one for each variant. One caller sent 150 commands to each in
turn, spread over its nodes, 40 times over. The figures are medians of those 40; CPU and thread switches are the sums of all
three nodes, from `/proc/*/schedstat`. The machine was shared and heavily loaded, so compare the rows and ignore their level.

| Variant | Read µs | CPU µs | Switches | Write µs | CPU µs | Switches | A node at rest |
|---|---|---|---|---|---|---|---|
| The usual layout (`handoff writer cooked`) | 468 | 741 | 27.1 | 1,111 | 1,652 | 53.9 | 2.28% |
| Baseline, but a writer goroutine (`writer`) | 439 | 686 | 23.7 | 1,054 | 1,472 | 45.9 | 1.74% |
| Baseline, but ordinary system calls (`cooked`) | 401 | 555 | 18.0 | 1,017 | 1,376 | 42.9 | 1.88% |
| Baseline, but only the loop's goroutine drives (`handoff`) | 386 | 489 | 16.5 | 1,049 | 1,480 | 48.5 | 1.59% |
| Baseline, but the disk's goroutine never drives (`nodisk`) | 316 | 344 | 9.6 | 1,043 | 1,436 | 44.3 | 1.47% |
| Baseline | 316 | 349 | 9.4 | 992 | 1,253 | 38.8 | 1.40% |
| Baseline, and the clients' goroutine drives too (`submit`) | 276 | 290 | 7.7 | 965 | 1,252 | 37.3 | 1.39% |

With 256 callers on five nodes on the same four cores, the variants' medians were 49,000 to 55,000 operations a second, and three
runs of one variant differed by more than that. So no effect on throughput was shown. That is to be expected: a busy core is
driven by its own goroutine in every variant, and a batch shares the cost of a hand-off.

## The first choice

The baseline, and the clients' goroutine drives when it brings exactly one request. With more it is busy, and the time that it
spent in the core would be taken from reading sockets. That threshold is a judgement, not a measurement.

## The step reads the links

Peer system calls and Go's scheduler were still a third of a busy node's CPU, and links and clients each had their own
non-blocking layer under TLS. Now both use `internal/poll`, and a link has no goroutine after its handshake (c55f9cf; the readers
are in 6a91ecf). A step reads each ready link once. What the kernel will not take is written in later steps.

Five nodes of two cores, three runs of 4 s of each build in turn, on a 32-core virtual machine. The later build has the seats of
[scheduling.md](scheduling.md) and other tuning of the core too, so the gains are not the links' alone.

| Workload | 6a91ecf | d4e16c5 |
|---|---|---|
| One caller, thousands a second | 1.2, 1.3, 1.4 | 1.4, 1.4, 1.6 |
| The same, CPU µs an operation | 1,932, 1,764, 1,583 | 1,100, 1,134, 985 |
| One register, thousands a second | 328, 439, 459 | 491, 610, 511 |
| Spread writes, thousands a second | 356, 309, 398 | 413, 341, 440 |
| The same, p99 ms | 130, 102, 97 | 180, 178, 133 |
| Rewrites of 64 KiB, thousands a second | 3.9, 3.0, 3.8 | 4.0, 3.8, 4.3 |
| One of nine nodes at rest, % of a core (5 s, side by side) | 1.5, 1.7, 1.3 | 1.1, 1.5, 1.0 |

We expected rewrites to lose, since the core's thread now does the kernel's copying. They did not.

Letting the committer and the clients run steps still pays for one caller: 1,500, 1,700 and 1,700 a second with it, and 1,400, 1,400
and 1,600 without. Under load it hurt. In a trace the node loop met a held lock 1,700 times a second, and then waited 0.12 ms
for a thread. So others now run steps only after 16 that had at most two requests.

## Rules

Three rules of the links came from reasoning, and have tests in place of figures:

- **The driver has its own view of the links.** It learns of a new link only through the queue that also carries the old one's
  end. Had `Send` looked up the current connection, a frame built for a dead session could have entered its successor.
- **Of two dials that cross, the lower id's wins**; otherwise a new link replaces the old. Letting only the lower id dial is
  simpler, but a node that forwards could then not open a link on demand.
- **Silence ends a link after 2 s**, counted from the first unanswered frame if that is later than the last one heard. Counting
  only from the last one heard could close an idle link just behind a forwarded write, and make its outcome unknown. A write
  that crosses the *other* end's close can still meet that fate.

## Hearing of a kill

Failover after `kill -9` starts when the dead node's sockets close, and has 50 ms in all. In a benchmark with large nodes, a
killed one was noticed by its silence instead. Linux frees a dying process's memory before it closes its files, so the wait grows
with the heap. A bare process that had touched 600 MB took 89 to 128 ms from the signal to the closed socket, and one with 20 MB
took 5 ms or less.

The first fix moved the heap into huge pages once it passed 128 MB; [failover.md](failover.md) has the way that replaced it, and
the other delays behind this one. One node with 2 million registers and 810 to 840 MB resident,
three kills of each build in turn, on a shared machine:

| Heap in | From the signal to the closed socket |
|---|---|
| 4 KiB pages | 144, 187 and 169 ms |
| Huge pages | 7, 9 and 13 ms |

Two other ways were not built. Shorter heartbeats would cost every node CPU at rest. A second small process that holds the sockets
and shuts them down would need every link passed to it. The price of huge pages is that memory is given back to the system less
readily; their effect on throughput was not measured. Today [a keeper](failover.md#the-keeper) holds the memory instead.

## Wrong guesses

- "A killed process's sockets close at once" held in every test, because the tests' nodes were nearly empty.
- Telling the scheduler of a system call looked like tens of nanoseconds. In a process that was idle it also wakes the runtime's
  monitor thread: ordinary calls doubled the thread switches at rest, from 250 a second to 527.
- The first comparison ran `regrid bench` on each variant in turn, three times. The machine's load drifted by more than the
  variants differ, and the usual layout came out best for a single caller. Only the interleaved runs above told them apart.
- Keeping every buffer of up to 2 MB for reuse looked harmless. Founding a cluster filled them once, and a heap profile showed
  23 MB of them in a node at rest. A link now gives up a large buffer as soon as a use fills less than a sixteenth of it.
