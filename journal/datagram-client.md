# The Go client's datagrams

## The problem

[Nodes take lone calls as datagrams](datagrams.md). The client must use them wherever they pass, and TCP wherever they do not, with nobody to tell it which. Both mistakes are dear:
a client that waits for datagrams which never come fails its calls, and 200,000 that turn to TCP because a node is slow bury it in handshakes.

`internal/courier` has all of this, and knows nothing of ids or retries. One `Exchange` stands where one attempt over TCP stood, with its hedges, and ends with a reply, a failure or "use TCP". It also says whether some other packet may have run.
So the rules for outcomes did not change.

All figures are from `scripts/lonecalls`: three nodes on two cores with their data in memory, and the client on a third. The machine was shared, at a load of about 70, so pairs of runs differ by up to a half. Ratios are medians of runs in turn.

## Silence does not say why

| Option | Why not |
|---|---|
| Fall back after three attempts without an answer | At four times a node's capacity, three of four packets are dropped. Two calls in five would then fall back |
| Fall back if other nodes call this one alive. This was the plan | When all UDP is blocked there are no hints, and that is the usual case |
| Try the call over TCP, and see which is answered first | The trial is the handshake. A frozen cluster would thaw into all of them |
| See whether a TCP connection opens | A frozen node's kernel accepts it |
| **Knock: connect, hang up, and wait for the node to hang up too** | It needs a running process, and no handshake, bytes or new command |

A node is *open* once it has answered a probe of 1,200 bytes, and is *shut* by a call that it leaves unanswered. Only another such probe opens it, which also finds a path that loses only large packets.
That was needed beside the hints: every reply from another node names the owner, and would send each next call into the same wait.

A knock alone does not rule out overload, so more probes follow it, and then 150 ms, which is longer than a node lets a packet wait. A slow probe or a hint to shed makes the verdict take 3 s.
That was not enough, since an overload that comes at once has given no such sign. 1,000 clients made 7,500 calls a second to a node that then lost most of its core, and served 800 to 4,500:

| The verdict | Logins during the overload | Wait if UDP is blocked |
|---|---|---|
| Six probes, 10 ms apart | 280, 584 | 0.3 s |
| A slow knock is a sign of overload too, and stretches the probes | 4, 16, 68 | The same, by design |
| **And ten probes, 30 ms apart** | 0, 0, 0, 0 | 0.55 s |

The knocks that misled had taken 70 to 600 ms. A wrong verdict does not last, since the next probes follow within tens of milliseconds.

Two attempts without any reply from anyone shut all nodes. Otherwise a call would try fifteen in turn, with doubling waits.

| From some moment, by nftables | Failed calls | Longest wait |
|---|---|---|
| All UDP is dropped (three runs) | 0 | 546, 548, 551 ms |
| It is rejected; only replies are dropped | 0 | 499; 550 ms |
| One node's is dropped | 0 | 12 ms |
| 1% is lost | 0 | 57 ms |

## A crowd is three calls, not eight

The guess was eight. With all callers on one owner and no limit, datagrams made this share of TCP's rate:

| Callers | 1 | 2 | 3 | 4 | 8 |
|---|---|---|---|---|---|
| Reads | 0.90 | 1.00 | 0.94 | 0.86 | 0.78 |
| Adds and reads | 0.83 | 0.89 | 1.01 | 0.80 | 0.84 |

One client's connection is warm, and shares system calls from the second caller on. Datagrams win by the number of clients, not within one. With the limit at eight, 8 callers over three owners lost 5 to 12%. With it at two:

| Callers | 1 | 4 | 8 | 16 | 64 | 1,024 |
|---|---|---|---|---|---|---|
| Rate against TCP | 0.88 | 1.01 | 1.03 | 0.98 | 0.95 | 1.03 |

Allocations are as before: none for an add, and one for a read's value.

**One caller in a tight loop is a little slower than over TCP without TLS.** Its median wait was 208 against 214 µs, 285 against 262, and 254 against 227 in three series. On one node it was 152 to 160 against 150 to 160 for adds and reads.
The client makes the same system calls either way, and sealing adds about 3% to its CPU. The rest was not found in this noise, and the comparison with TLS was not run.

Counting the open calls when one starts would have been simpler. But calls pile up behind any stall, and that is just when no handshake is wanted. So a crowd is counted at prompt replies, and must last for 256 of them.
A crowded owner's calls then take TCP for 250 ms, without touching the courier's lock.

## A killed node did not show at once

`IP_RECVERR` reports a packet that finds no socket. But a caller's packet is usually in the node already when that dies, and its call waited 25 ms for the hedge: 37 to 42 ms, against 8 to 27 over TCP.

| Option | Longest wait at a kill, in five runs | Over TCP, in turn |
|---|---|---|
| A hedge after 25 ms, and a copy of the packet after a third of that. The filter drops the copy if the first arrived, so it adds no doubt | 19, 19, 24, 24, 54 ms | 8, 9, 10, 11, 35 |
| **A hedge after 10 ms** | 17, 19, 24, 25, 30 ms | 7, 9, 9, 14, 22 |

The copy needed a budget and a timer of its own, and gained nothing once the hedge was as early. It is in "courier: copy a late request, and leave three open calls to TCP", and goes in "courier: drop the copies of late requests".
Either is worse than a connection that is reset.

At a freeze, with the hedge at 25 ms, the failover set the wait: 71 to 185 ms against 70 to 131, with medians of 97 and 84 over eleven runs each.

The kernel gives a bounce to whichever call on the socket comes next. If that is a send, its own packet stays unsent. So senders too empty the queue of errors, and try again.

## Connections

A client at 7.5 calls a second held none for 40 s, and then one for good. Its one `COMMAND` had marked the routes as in use, and the quiet refresh had reconnected. That refresh now uses only a connection that is there.
An idle close also must not make the catalog stale, or each `Exec` would open the next connection. A node's restart does, so a client that spells out commands pays one handshake for it.

A cluster's first client logged in more than once, since its probes overtook the new keys on their way to the other nodes. A probe's notice is now ignored for a ticket's first second.

Without that refresh a slow client never heard of new addresses. When five nodes moved in turn, 19 of 20 clients that called once a second were left with none, as a tester found. The table was fetched only at the hundredth reply after a hint had named an unknown node.
A timer is not enough, since a client of one key gets no such hint until its own owner moves, which may be the last. So each reply has a hash of all addresses, and one that differs starts the timer.
A node that is asked less than once a second has no fresh hints, and gives that of its last reply.

## What got worse

- A write that is the first to meet a killed node stays in doubt, since a bounce is not sealed. Over TCP the client had seen the connection end before. It shows only if the outage outlasts the call.
- A hedge or a stale stamp leaves doubt in a healthy cluster too. A tester found writes unknown that TCP would have called not applied. So a final refusal now awaits the hedge behind it, and `OOM` in doubt is followed by `REG.RESOLVE`.
  The first write after a node's restart is still unknown if it gets `NOPERM` or `IDAHEAD`, since that command gets those too.
- The client linked only the standard library, which has no ChaCha20-Poly1305 for others. It now links `golang.org/x/crypto`. AES-GCM would have cost nodes a tenth of their rate.
- With `NoDiscovery` there are no datagrams. Such an address is a proxy's or a tunnel's, and its UDP port may lead anywhere.
