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

## Keeping up with a faster server

Measured against a prototype server of five two-core nodes, with the generator on three to five cores. Single runs of 2 or 3 s.

| | Before | After |
|---|---|---|
| Spread writes, closed loop, three cores | 1.85 million/s, 1.6 µs | 2.78 million/s, 1.0 µs |
| The counters rush, pipelined, at 2 million/s on five cores | 3.97 cores, lag p99 5.6 ms | 2.87 cores, lag p99 1.2 ms |
| Unpipelined, 136,000/s on 18,000 connections, two runs | 24.3, 23.7 µs | 21.7, 22.4 µs |

Two changes were measured together for the first two rows. In the profile before, misses in the ledger and on tasks were 42% and the
reply decoder 13%. Operations now start 16 at a time with their cells prefetched, and replies prefetch ahead; the usual reply is
decoded in one pass, which is 4% of what is left.

**The unpipelined cost hardly moved, and cannot move far.** Four fifths of it is the kernel's TCP, for both ends: the command is 43%,
and the read 31%, of which three quarters is an ACK that the read sends. A connection rests for 133 ms, longer than an ACK can be
delayed, so it never rides on the next command. Real clients send it too. Tried for the rest:

| Option | µs an operation | |
|---|---|---|
| Turns at least 100 µs apart, with no waking for replies | 21.7, 22.4 | Kept |
| 400 µs apart | 20.4, 19.4 | Adds 0.4 ms to the median. It is `--gather 400us`. |
| Reno in place of BBR on the generator's sockets | 21.4, 23.0 against 22.0, 21.5 | No gain |

Under overload the paused tasks were in a heap, and refusals were retried without a budget. The generator then used 4.7 cores to offer
800,000 operations a second. With the client's budget and a timing wheel it takes 3.3 for 760,000.

## The lag of 44 ms, and 750,000 a second

On 40,000 connections, eleven workers fell behind between 500,000 and 600,000 a second, and their lag then had a p99 of 44 to 48 ms, almost whatever the rate.
A constant lag looked like a limit other than CPU. **That guess was wrong: it was CPU, and the constant came from how the generator got out of it.**

A late worker sent 1,024 commands for each half millisecond that it read, so replies lay unread. After 40 ms, and a tick or two of 4, the kernel's timer acknowledges such a reply. That timer runs on the core
that delivered it, which on loopback is the server's. The read then has no ACK to send, and the worker is a quarter cheaper. So its lag grew to just there, and stayed. `nstat` showed it: 0.9 and 1.3 million
`TcpExtDelayedACKs` in the two runs that had that lag at 600,000, and 1,022 in the one that kept up.

### The roofline

750,000 on eleven cores leaves 14.7 µs an operation. A C program that only sends and reads, on one worker's 3,636 connections at 60,000 a second, took this long in runs of 1.5 s on a shared machine:

| | µs an operation | Its server's |
|---|---|---|
| 100 connections, which stay in the cache and need no separate ACK | 7.3, 6.9, 7.1 | |
| epoll, `recv` and `send` | 10.9, 12.5, 14.4, 11.7, 14.5, 15.2 | 12.0, 10.8, 10.9 |
| One thread, so that the kernel need not count uses of a file | 13.8, 13.2, 14.2 | |
| io_uring, with fixed files and a standing read | 11.1, 15.8, 15.3 | |
| Reno in place of BBR | 12.8, 11.7, 12.6 | |
| The ACK is always left to the timer | 10.3, 10.3, 8.4 | The timer's part was not timed |
| **The ACK leaves as the reply arrives** | **8.9, 8.9, 10.3** | 11.8, 13.6, 14.4 |

So no change to the Go code could do it: the bare system calls use the whole allowance. They are a chain of cache misses in two sockets, which no batch of calls overlaps.
Only the ACK can move. Sent from the read, it fetches both sockets from the server's core. Sent on arrival, it finds them in that core's cache.

Linux acknowledges on arrival after a rest that is longer than the retransmission timeout, and since 6.15 a socket can lower that. *Quick ACKs* set it to 30 ms. The packets are the same, and
**the server's task gets harder, never easier**: it pays 1 to 2 µs more, for an ACK that on a real network it would have to receive anyway. A command that waits for over 30 ms may also be sent twice by TCP.
So they are on only above 45,000 a second for each worker, and the report says so. Using fewer connections in turn would have let the ACK ride on the next command, but that is an easier load.

### What each change gained

Two workers at 90,000 a second, one run each on a busy machine. Each row includes those above it.

| | µs an operation | Share of the cores outside the kernel | Lag p99, ms |
|---|--:|--:|--:|
| ed15fc2 | 20.2 | 18% | 46 |
| Prefetch a connection, its queue and its task (7f95e2c4) | 21.1 | 18% | 87 |
| At most 48 sends between reads; no blocking if an operation is due within the turn (3adf99ed) | 19.3 | 12% | 17 |
| Quick ACKs (40055a98) | 15.1 | 10.5% | 2.2 |

The first two are within the noise for CPU. The second takes the false comfort away: a worker that is short of CPU now falls behind without bound, and its lag says so.
At full size on a quiet machine, against ed15fc2's nodes, three runs of 2 or 3 s in turn:

| Eleven workers | µs an operation | Lag p99, ms |
|---|---|---|
| ed15fc2 at 450,000 (the first run had 10% of steal) | 22.8, 19.4, 21.1 | 46, 0.6, 0.8 |
| Now, at 450,000, which has no quick ACKs | 21.9, 21.6, 20.8 | 1.6, 1.2, 1.2 |
| ed15fc2 at 600,000 | 19.8, 17.7, 18.8 | 59, 21, 51 |
| Now, at 600,000, with `--no-quick-acks` | 21.7, 20.0, 19.7 | 598, 305, 240 |
| **Now, at 600,000** | **15.6, 16.5, 16.3** | **0.8, 10.9, 1.5** |
| **Seven workers, each with the load and the connections of 750,000 on eleven** (the first run had 8% of steal) | 15.6, **13.8, 14.4** | 225, **1.3, 5.1** |

Seven were used since those nodes cannot take 750,000. Offered that, they answer 640,000 to 680,000, and so late that the workers pay for retransmissions and the nodes' own timers, and fall behind too.
**So a worker can offer its share of 750,000, with nothing to spare:** it ended at 69,000 to 75,000 a second. Its lag is then too large a part of 5 ms. To judge a p99 at that rate, give the generator a machine of its own.

Huge pages for the ledger and the heap (14.2 and 14.5 µs against 13.8 and 14.4), and Reno as well (13.7 and 14.5), gained nothing and were not kept.

## The peak's mix

- The rest is spread evenly. Under the rush's Zipf law its first register would take 57,000 a second, nearly three times a hot one.
- The hot registers follow each step's rate, and not the run's. Otherwise a search or a list of rates would cool them.
- The worst span counts a refused operation as endless, though its retry succeeds. The other figures count it by its whole wait, as before, since that is what a caller of the Go client sees.
- Of five nodes in three zones, the one that is frozen has two. The busiest zone could be the lone node with the top register, whose loss is the easier test.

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
- **Sharded Valkey** first did 25,000 writes a second at a p99 of 2 s. Replies from eight shards came in dribbles, each dribble became a
  small batch with its own `WAITAOF`, and those queued one sync behind another on a connection. With one barrier at a time on each
  connection it did 726,000 on the same ten cores.
- **etcd** with 1,024 callers on one counter did 17 adds a second with backoff capped at 128 ms, and 61 with a cap of
  2 s. One caller did 303 and 208 in the same two sittings.
- etcd's client inside `regrid` would have put gRPC in the product, and needed a second engine beside the event loop. A
  bridge from RESP, in a module of its own, gives etcd the same arrivals and checks. It costs etcd one loopback round
  trip, not measured apart, and spares it the 4,000 connections.

## Lag that was hidden

Lag counted only how late an operation was started. Two workers of seven once fell 48 ms behind in reading replies while it showed 1.3. It now adds the time for which the reply may have lain unread, which is an upper
bound: 0.4 ms at p99 in a quiet rush. Workers also take their arrivals from one Poisson process in shared memory, so a slow one takes fewer. The price is that a seed no longer fixes which worker sends what.
The coordinator keeps to the generator's CPUs, and `--binary` lets one generator time two builds.

## Each client knows only its own

Until release 7 a worker stood for thousands of clients, and had one opinion of each node. The first call that found a node silent moved all of them, and the first reply brought all back.
It also paced their new connections, at 4,000 a second for each node, and kept a silent connection for 10 s where the Go client closes it after 3. No real crowd is so well behaved.

| Now each client's own | What sharing hid |
|---|---|
| Which nodes are down, and its patience with each | Every client pays for a silent node with at least one late call, and pings it by itself |
| Its table, the news and the weights | Clients hear of a new owner one by one, and each fetches the table after trouble, in a packet of its own |
| Its median wait and its detours | With 11 replies a second from a node, and not 8,000, it learns of a late owner slowly and goes round it for long |
| The budgets for retries and hedges | One budget of 1,024 held back a whole worker. Each client has that many, so an overload is repeated far more |
| When it closes and opens connections | 3 s into a freeze all close theirs, and the node thaws to a handshake from each |
| Its name, its lanes, and the correction of its clock | One fence corrected every client's ids. Names were also 6 bytes shorter than the Go client's |

What they still share cannot tell them anything: the memory of a table or an answer that each has been sent itself, and the weights that follow from it.
The rules' constants and the pause between connections have moved to `internal/routing`, which both use.

**Lanes.** A register keeps a receipt for each lane that has written to it lately. The Go client reuses its last lane, so 8,000 clients would bring about 8,000 lanes to the top register, where there were 40,000.
That would be easier than before, and than the target. So a client that sends lone calls by TCP uses one lane for each of its connections, in turn.

**A call that meets its client's last one.** 8,000 clients make 56 calls a second each, not 7.5, so they meet more often than real ones. There were three choices, of which the last was built:

| | Why not |
|---|---|
| Give it to another client | That steers calls away from just those clients that are stuck on a silent node |
| Hold it until the connection is free | No client does. At waits of 20 ms a hot owner's connections would be busy 38% of the time, and the p99 would be the generator's own queue |
| **Send it behind, as the Go client does** | It has its own packet, but a node that is behind may read two at once |

By TCP the target's 200,000 clients would have three million connections, so these runs still flatter that transport: 8,000 clients make 16,000 late calls at a freeze, and 60,000 would make 120,000.

Release 7's nodes under both generators, in turn: three nodes of one core, 30,000 a second on 3,000 connections, no credentials, and one node frozen for 4 of 12 s. The machine was busy with other work.

| | Shared knowledge | Each its own |
|---|---|---|
| Worst class's p99, ms | 7.8, 8.6 | 56, 32 |
| Hedges | 321, 271 | 4,348, 3,385 |
| The generator's µs an operation | 30.0, 29.2 | 30.6, 30.5 |
| Its lag at p99, ms | 1.5, 2.4 | 7.0, 14.8 |

## Datagrams

A client has one socket, its own ticket and its own `routing.Sender`, and there is one for each 7.5 calls a second. Each worker binds its sockets to addresses of its own in 127.1.0.0/16, 4,096 to an address.
The workers get the tickets before the run. They probe no node beforehand, so each client's first call to each node takes two trips, mostly in the warm-up.

Each also has its own `courier.Clerk`, which is the Go client's very code for choosing nodes, timing repeats and judging replies. Until 2e7f7b2c the generator had a copy of those rules, since the courier took a goroutine
for each socket and each call. The copy had drifted: it paid for repeats that the courier makes for free, and made any number of attempts where the courier stops at eight. What is left to differ is what a `Courier` does round its Clerk:

| The Go client | The generator | So the generator is |
|---|---|---|
| Hears at once from the kernel that a killed node's port is closed | Waits for its timer. A real network limits such notices, and loopback does not | Harder |
| Learns which replies need a larger packet, or TCP | Asks twice each time | Harder |
| Wakes a call that has no node as soon as a probe is answered | Leaves it to its timer of 30 ms | Harder |
| Sends by TCP once a node has several of its calls open for long, or its datagrams do not pass | Keeps to datagrams, up to 128 open calls | **Easier in a flood from few clients.** Use `--clients` for that |
| Knocks by TCP at a node that has been silent for 3 s and that no hint calls away | Does not | Easier only then |

### Its cost

700,000 a second on eleven cores leaves 15.7 µs an operation, and 450,000 leaves 24. These runs had one worker and one node of three cores, on a machine whose other cores were all busy (load average 45 to 90), in runs of 4 to 6 s.

| One worker | µs an operation | Lag p99, ms |
|---|---|---|
| 41,000 a second by TCP, on 3,636 connections, without TLS | 20.2 | 6.8 |
| 41,000 by datagram, from 5,467 clients | 16.7, 15.9 | 3.2, 3.0 |
| 64,000, from 8,534 clients | 13.5, 11.8, 12.1, 14.3, 14.7 | 3.2, 55, 4.1, 92, 19 |
| 256 clients in a closed loop, at 115,000 | 8.6 | |

**So the peak has room, and on such a host the rush at 700,000 has next to none.** The last row shows why: cold clients cost 3 to 6 µs more than ones that stay in the cache.
The kernel has 60 to 65% of the time, in misses on the file, the socket and its wait queue, and in delivering the request, which loopback does on the sender's core. Sealing and opening take 7%.
Each packet leaves by another socket, so `sendmmsg` cannot help. io_uring with fixed files could spare the look-up of the file and the second poll, about a tenth; it was not tried.

| Tried | Gain |
|---|---|
| Reading 32 sockets before handling any, with the clients in huge pages | 13.9, 15.3, 14.7 µs against 13.8, 15.3, 16.1. That is within the noise, but the median wait fell in each pair: 1.07, 1.33, 1.40 ms against 1.30, 1.46, 1.93. Kept |
| Collecting garbage before the run, and then only at five times the live heap | One collection had taken 23 ms beside the loop, and raised that second's lag to 11 ms. Two runs then had none. Kept |
| Drawing clients four calls ahead, to prefetch them | 14.5 µs in one run: none. Dropped |

### It cannot be made much cheaper

I set out to halve it, and did not. These runs were on Intel cores that others shared, where it takes 6.6 to 9.8 µs, by the minute. So two generators ran at once against one node, each with 64,000 calls a second from 8,534 clients, and swapped cores.

| Of a worker's time | |
|---|--:|
| `sendto`: first touches of the client's file, socket and wait queue | 23% |
| `sendto`: the route, the packet, its delivery and waking the node | 36% |
| `epoll_wait` and `recvfrom` | 8% |
| Entering and leaving system calls | 4% |
| The cipher | 9% |
| The client's rules, the workload, the checks and the tallies | 20% |

| Change | µs a call with it; without | |
|---|---|---|
| The courier's Clerk, with what it points to prefetched in two more stages | 7.2, 9.4, 9.5, 9.4; 7.4, 8.8, 8.6, 9.1 | Kept. **It costs about 4% more** |
| Each client only receives on its socket. All send through one, by `sendmmsg` with their own addresses | 7.9, 8.3, 8.1, 8.1; 8.8, 8.9, 8.7, 8.6 | Dropped uncommitted |

I expected a third of the second. But the misses on a client's socket only moved to the read, and the kernel's choice of a packet's id, which is by its addresses, became one more. For 8% a client would no longer have been one socket.
Only fewer sockets would gain more, and they would make the node's delivery cheaper too. **To judge 700,000 a second on the slower machines, give the generator more cores or a machine of its own.**

A second profile, at 10.9 µs a call, found the same. 58% is in system calls. Of the rest the cipher has 7%, the nonce's random bytes 3% and prefetches 5%, and no other function has over 1.5%.
Each send also wakes its own socket's entry in epoll, for 4%. Doing without epoll would spare that, but the node's replies would then wake nothing, which is an easier load. Nothing was changed.

Its own stalls were cheaper to remove. It had collected garbage once, before the preload, and let the heap grow into untouched pages under load. It now collects between phases, touches and joins the pages that its clients'
tables will grow into, and turns collections off until it has allocated 256 to 512 MB. A first version only raised the goal, and Go still collected on all workers at once after two minutes.

### When to send again

The Sender first waited for 25 ms, or four times its usual wait. A call that is open when its node is killed gets no reset, as it would by TCP, so that time is the least of the longest wait.
A floor of 10 ms alone sent up to six times as many repeats in runs near saturation. The budget for hedges does not bound those: it lets one through each 100 ms, which is more than such a client calls.
So the wait is now six times the usual one, and a silence counts as one long wait. After one spurious repeat a client waits about 25 ms again, until it has had some quick replies.

Three nodes of one core, in turn, with data in memory and before the generator sent probes:

| | 25 ms, or four times | **10 ms, or six times** |
|---|---|---|
| A kill at 8,000 a second: longest wait, ms | 42, 44, 44 | 35, 25, 27 |
| The same: p99 | 29, 32, 31 | 13, 12, 13 |
| A freeze at 50,000, which nearly fills the survivors: p99 | 60, 32, 224 | 86, 28, 30 |
| The same: thousands of repeats | 15, 6, 49 | 24, 9, 10 |

The freeze is too noisy to rank them, and has not been compared at full size. In one more run of it, at 40,000, the nodes and the generator fell seconds behind, and the clients fetched the table 24,000 times.
The generator then did so a second after its hints had outgrown the table. The Go client waits for 100 replies, and now the generator does too.
