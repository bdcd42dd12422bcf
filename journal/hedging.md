# Hedging in the Go client

The client waited out 200 ms of silence before it moved a frozen node's calls, which was most of the 240 to 280 ms that a freeze
cost. Behind a load balancer it had no other node to move to, and waited 3.2 s for the connection to count as dead, so a
one-second lease was lost. Shortening the wait is easy. The difficulty is that a slow cluster looks the same as a stuck node, and
40,000 clients that each repeat everything would turn a stall into an overload.

The first two options were only reasoned about. The client now has the last two together.

| Option | Why not |
|---|---|
| Move the calls sooner | It discards the first attempt, so a wrong guess costs the whole wait again, and nothing bounds the repeats. |
| Hedge each call after its own p99 | Replies on a connection come in order, so silence is a property of the connection. One timer for it is enough, and a busy node that still answers is never hedged. |
| **Hedges within a tenth of the successes** | A frozen node holds 50 ms of a client's traffic, which is thousands of calls in a large process. A fixed bucket that deep would let a small client hedge everything for minutes, so savings fade over a second. A client that has only just started has none. |
| **A few hedges as an experiment** | Every client may send 16. A hedge goes through the same owner as its original and starts later, so in an overload it loses. If it wins while the connection is still silent, the connection is stuck, and all its calls move. |

The experiment alone was built first, on the guess that its extra round trip would cost 2 ms. But it falls in the takeover, when rounds are
slow. With the busiest node frozen at 80,000 operations a second, the longest wait was 103 and 104 ms, and 90 and 91 ms when a silence of
15 ms got nearly everything hedged beforehand. So the savings were added. One Go client then waited 78, 103 and 111 ms, against 91, 102 and 116
without; the host stole up to 5%, which hides a gain of that size. What they surely do is get all 800 stuck calls hedged, in place of 160.
The rest of the wait is the servers'.

With 50 clients behind a round-robin proxy and one of five nodes frozen for 4 s, none lost its one-second lease in three runs. The longest call took 220 ms.

The wait was 50 ms in these runs, and is [now 30](failover.md#when-to-suspect), because the servers suspect an owner after about as long. An earlier hedge would only be forwarded to the frozen
owner, and would hold up the healthy member's connection while it waited.

**Behind a balancer** the other route is another connection to the same address. It is opened after four times the silence, since a healthy
node that forwards to a frozen owner is silent for about as long as the first, and every client would shake hands at each failover. The
first rule was "if no other node has an open connection". An older test failed under it: a slow single node got its writes twice. The
rule is now that the address is not exactly one node's own. A first handshake is never replaced, or a crowd of TLS clients would multiply.

## The client's own cost

Against a prototype server that is faster than the client, on five cores of a shared machine. The profile is flat, and mostly cache
misses as goroutines move between cores: an `Add` took 3.9 µs on one core and 8.6 µs on five.

| Change | Load | Before | After |
|---|---|---|---|
| The connection watches a context that many calls share, in place of a `select` in each. The `select` was 23% of the profile. | 2,048 callers, calls a second, three runs | 404,000, 510,000, 528,000 | 437,000, 548,000, 608,000 |
| The caller writes by itself on an idle connection | 2,000 clients at 30,000/s, one run: CPU a call, with the harness; p50 | 118 µs; 1.73 ms | 110 µs; 1.52 ms |
| Waking callers outside the connection's lock (not kept) | 2,048 callers, with no `select` | 572,000, 676,000, 688,000 | 617,000, 635,000, 966,000 |

The last was within the noise. With thousands of clients the cost is that of waking a mostly idle process: a quarter is the
write, which on loopback includes waking the server, and another quarter is Go's scheduler and its monitor thread.

## Errors by prefix, and scripts

An unfamiliar prefix leaves a write in doubt. But a script may fail with any words and has then changed nothing, and a program that
repeats `ErrUnknown` with its id would loop for ever on `SOLDOUT`. Putting `ERR` before such errors would have changed what stock
clients see. So the client asks `REG.RESOLVE`, and takes the same words from there as the register's confirmation.

For a while an id from a fast clock got a prefix of its own, `IDAHEAD`. That broke the previous client, which compares the whole text: it
no longer set its clock by the node's, so none of its writes ran, and it took a write in doubt for "not applied". The reply is again
the documented `ERR the operation id is dated ...`, and clients treat those words as a prefix.

The client stays in the server's module. A module of its own would need the protocol and routing packages to be public, since the server shares
them, and would break the `replace` lines of existing users. A test keeps it to the standard library instead, and since [datagrams](datagram-client.md) to their cipher.

## A busy owner is not a stuck one

At ten times the rush on separate machines, waits were 30 to 60 ms, and owners were often silent for 30. Their calls were hedged through members, which forwarded them to the same owner:
4.8% of operations failed, against 0.07% with no hedges. Patience had followed only the longest recent silence, which it learns after the harm.

Hedging only once a member names another owner would need a question to that member, and adds its round trip to every failover. It was not built. Patience is now also at least four times
the node's mean wait over half a second. The mean is weighted by time, so one hiccup does not raise it, and a healthy cluster still gets 30 ms.

Ten one-core nodes lost their CPUs for 30% of the time in bursts of 25 ms, under 600,000 pipelined operations a second. Three runs of 5 s each:

| Patience | Hedges | p99, ms |
|---|---|---|
| Twice the longest recent silence | 41,000, 11,000, 26,000 | 221, 81, 94 |
| **And four times the mean wait** | 7,800, 3,600, 2,400 | 87, 108, 89 |

Nothing failed either way, so this shows the fewer hedges and not the collapse. A frozen node still cost 42 to 52 ms at 100,000 a second, against 48 to 54.
