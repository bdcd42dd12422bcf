# Client sockets: event loops that sleep in Go's poller

The client loops have since been replaced by one pool of workers: see [workers.md](workers.md).

## The problem

At the rush a node has 8,000 connections that each send one request at a time, 60,000 a second in all, and four cores that it
shares with consensus. Parsing a request takes 0.25 µs, and its two system calls take over 12 µs. What matters is how few calls
and thread wake-ups go with them.

## Method

Commit 69e6e74 has every variant below but the last, behind switches, and the harness (`measure_linux_test.go` in
`internal/front`). Commit 870d02b has the last with the same harness. The server had four cores, two loops and a fake backend
that completes batches from another goroutine. Two spinning generators on two more cores sent Poisson traffic over loopback.

The virtual machine (AMD EPYC, Linux 7.3) was heavily shared, with other work on the same cores. The same variant's p99 ranged
from 0.4 to 131 ms between runs, so the table gives the quietest of three or six 3 s runs, and the worst p99 beside it.
**Small differences in it mean nothing, and none of it is a figure for the product.**

## 8,000 connections, 60,000 requests a second

| Variant | p50 µs | p99 µs | CPU µs a request | Worst p99, ms |
|---|---|---|---|---|
| A reader and a writer goroutine for each connection | 97 | 1,587 | 38.6 | 93 |
| epoll, sleeping in `epoll_wait` | 260 | 1,410 | 30.0 | 75 |
| epoll, sleeping in Go's poller, woken by an eventfd; ordinary system calls | 140 | 388 | 33.0 | 51 |
| The same with raw system calls | 133 | 412 | 29.9 | 131 |
| The same, woken by a read deadline in the past | 104 | 450 | 29.8 | 64 |
| Linked to Go's poller only for the length of each sleep | 191 | 478 | 32.2 | 83 |
| No wake-ups: a pause of 100 µs between batches | 731 | 1,227 | 25.4 | 8 |
| A pause of 200 µs | 1,237 | 2,342 | 23.8 | 12 |
| **Woken by a deadline, and unlinked from Go's poller after a large batch** | 101 | 389 | 29.8 | 16 |

An idle connection takes 0.7 KB with epoll, and 14.5 KB with goroutines.

## At saturation

| Load | Variant | Requests a second | CPU µs a request |
|---|---|---|---|
| 8,000 connections in a closed loop, one event loop; median of 3 | Always linked to Go's poller | 73,000 | 17.3 |
| | **Unlinked when busy** | 82,000 | 12.8 |
| 64 connections, 128 requests deep; range of 2 or 3 | Goroutines | 1.36 to 1.42 million | 1.2 to 1.9 |
| | **Two event loops** | 1.57 to 2.30 million | 0.8 to 0.9 |

## The choice

One event loop for each two cores, up to four. A loop reads each ready socket once into a shared buffer, submits all the requests together,
and writes once to each connection that has replies. The sockets and the sleeping have since moved to `internal/poll`, where a busy
loop sleeps in another way: see [scheduling.md](scheduling.md). Systems without epoll use goroutines to learn which sockets are
ready, and the tests run on both.

TLS runs on the loops too. Only the handshake has a goroutine. After it `crypto/tls` reads from the bytes that the loop received,
and gets a timeout when they run out, which it is built to survive. On a real node with 8,000 connections offered 40,000 requests a
second (two runs each), TLS took the CPU for a request from 25.5 to 31.5 µs, and added about 10 KB a connection.

## Wrong guesses

- **That one loop would do.** At 16.5 µs a request it saturated at 58,000 a second. Two thirds of its time is `sendto`, which on
  loopback also runs the client's half of TCP. The kernel's profile is flat, with nothing in it for a server to avoid.
- **That sleeping in Go's poller is free while the loop is awake.** A saturated loop showed 0.3 to 0.4 thread sleeps a request:
  each event also woke the runtime's idle thread, which then fought the loop for the epoll instance's lock. Unlinking brought that
  to 0.014. Unlinking around every sleep cost more than it saved at lighter load.
- **That a short pause would buy cheap batches.** It saved 15% of the CPU and added 0.6 ms. A busy loop's cycle is the pause plus
  the work that arrived meanwhile, and a request waits for more than two cycles. Without a pause the cost of waking is paid only
  while there is CPU to spare.
- **That limits for each connection would bound memory.** A reply's size is unknown until it exists. 200 clients that pipelined
  reads of a 1 MiB value and never read took a real node to 1.44 GB, and another client's requests failed for as long as they
  stayed. Now a connection's replies are assumed to be as large as its latest, or 1 MiB if it is new, and heavy users stall sooner as
  the node's quotas fill (1253bfa). The same test then peaked at 0.97 GB, of which 0.25 GB was held replies, and the other client
  got three errors in 2,233 requests.
