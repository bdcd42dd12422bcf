# Lone calls as datagrams

## The problem

At the peak three survivors answer 150,000 lone calls a second each. [Two thirds of their time](headroom.md) went to the kernel's TCP, with a cold socket for each client, and with TLS they could not keep up at all.
A spike that sent such calls as sealed UDP packets held the load, at a p99 of 36 to 52 ms on a slow host. It had a fixed key, no hints, and a client that took any refusal at its word. This file has the choices that the real thing needed.
[The manual](../docs/datagrams.md) has the scheme itself.

## A refusal must still prove something

A packet can be duplicated. If one copy is refused and the other runs, "not applied" is false.

| Option | Why not |
|---|---|
| Every write that was sent stays in doubt until `REG.RESOLVE` closes its id. This was the plan | That command is refused for the same reasons as the write: an outage, a rate, a right. So every write in an outage would end as unknown, where TCP says "not applied". Callers would lose a promise |
| Remember only the nonces that were refused | The first copy may run while its reply is slow, and the refusal of the second arrive first |
| A counter and a sliding window for each client, as in IPsec | State for 200,000 clients, which may never be evicted. A counter also repeats in a copy of the client |
| A window of wall-clock time, as in TLS 1.3's early data | The proof would rest on a node's clock not going back across a restart |
| **Bind each request to one process of one node, and filter its nonce there** | It costs a round trip for a client's first packet to each process |

That round trip touches no engine and no state. With it the client's rules for refusals are those of TCP, unchanged, and a replay cannot even spend a user's rate.

On paper the filter was first a ring of hash sets, one for each quarter of a second. That would take 16 MB for four cores, and its clearing would race with a worker that had lost its CPU.
A line of the cache that keeps its seven latest-stamped requests needs no clearing. What it has pushed out is stamped no later than all that it keeps, and so is refused for ever, whatever the clock does. It takes 2 MB for four cores, and one miss, which is prefetched.

## Tickets

- **Sealed cookies, and not keys derived from the ticket.** The spike derived them with two blocks of AES, which is no standard function that Go has. HKDF takes two more compressions and allocates. Opening 80 bytes under a fixed AES-GCM key took about 60 ns in a profile, and is what NTS does. The price is 80 more bytes in each request, which the rule against amplification wants anyway.
- **No renewal by datagram.** A ticket lasts 12 to 24 hours, so 200,000 clients make five handshakes a second. That removes a message, an expiry and a clock.
- **The secrets are in the cluster map**, which every node already stores and gossips over mutual TLS. A key derived from `node.key` would need no protocol, but its leak would open all traffic ever recorded, and nodes may have different keys. Keys in memory alone would make a power cut cost 200,000 handshakes.
- They are made when a client first asks. `init` cannot make them, since two runs of it must found the same map.
- **Packets are sealed without credentials too.** That leaves one path to test, and a forged source address can do nothing without a TCP connection first.
- **A reply is never longer than its request**, where the plan allowed three times. Padding is outside the seal, so it costs only a copy.

A whole exchange, both ends, takes 1.7 µs on a 2.8 GHz Xeon (`BenchmarkExchange`). Half of that is the node's.

## A copy of a client

Over TCP, a process that is restored from a snapshot must connect anew, and renames its lanes then. A datagram gives no such sign. So each reply has a hash of the address that the node saw, and the client renames its lanes when that or the node's stamp surprises it.

## Hints

With 7.5 calls a second, a client's first call after a zone falls silent goes there with a chance of two in five, whatever is done. By arithmetic, that alone makes about 0.2% of the peak's calls late. The hints keep it to that one call.

- Nodes are named by a hash of their address, so hints need no agreement on a table's version.
- A node hears only about eight neighbours, so it names a whole zone once two there are away and it knows of none that serves.
- One that finds most neighbours silent names only itself. It would otherwise tell its clients that the healthy majority is gone.
- A returning node stays away until it owns slots again. Calls through it would meet its catch-up.
- The node draws a hot slot's member by the [weights](weights.md), so the client needs no loads. But the top register gets a call from each client only every 0.6 s, and for that long its heir would get all of them. So a client that learns of any failure spreads its hot slots evenly, until it is told better.

## In the node

A UDP socket and a batch of replies are *tasks*, which any number of workers may run at once. Datagrams have no order to keep, so no lock is held, and a worker that loses its CPU holds up one batch.
Rights, signing and counters are the code that connections use, through `asker`.
