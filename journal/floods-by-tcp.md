# Floods and backlogs on thousands of connections

## The problem

A flood by TCP from 15,000 clients with credentials had a third to four fifths of the capacity served, and another user waited 1.4 s. The peak by TCP had a p99 of 38 to 279 ms.

Unless stated, the figures are from one node of one core, on a shared machine whose speed swings by a third, and each is one run of 4 to 6 s. The flood has 3,000 connections with TLS and a pipeline of 64, as each node has at full size.
Its clients repeat a command after 100 ms, and give up after 300. A lone node is cheaper than one of five, so twice its closed loop's rate is about what a node meets at full size. Another user sends 200 calls a second.

## The roofline

Each attempt is a packet and a TLS record of its own. To read, decrypt and refuse one takes 1.1 to 2.2 µs, not the 0.3 of a deep pipeline. With three attempts for each call, **that is half of the node or more.**
A prompt refusal makes it worse, since it brings a repeat after 2 ms. So 90% is out of reach unless the rest is served in batches, which cost a third as much as lone calls, or TCP holds the senders back.

## What a trace showed, and what each cure gained

I printed the gate's state and the lengths of the workers' queues ten times a second. Each row adds to the one before.

| Change | Served, % of the closed loop, at twice; four times | The other user's p99, ms |
|---|---|---|
| None | 28; 13 | 2,294; 2,736 |
| TLS records come in one piece, and a command's age follows from its place in the input | 26; 17 | 1,737; 2,540 |
| **Users take turns at each queue** | 51 | **28** |
| A heavy socket is not read when it is visited for its replies, and replies go before it | 35 | 116 |
| A stale pile is refused though its connection's usage has faded | 80; 48 | 7; 26 |
| A wait adds usage for four commands at most, so that all of a flood is heavy | 53; 59 | 45; 9 |
| **After a refusal of stale commands, the next input is read at once** | **102; 158** | 66; 17 |
| Only a pile that has lain for 0.45 s is refused, and those turns pause at 0.9 s | 98; 170 | 10; 23 |
| The last without the fourth | 17; 145 | 92; 26 |

- **With TLS each record had passed for the newest command**, so the oldest was served. That was my first guess at the cause, and mending it gained nothing by itself.
- The other user's sockets were pushed behind the flood's with all that were beyond 512 in the queue. Clients also closed connections after 1.25 s, and handshakes then took 40% of the node.
- A connection that waited long looked light, since its usage faded and its wait was counted only afterwards. So the node ran 200,000 commands a second, of which most had been given up. Not letting usage fade during the wait gave 81; 59, and was dropped for the simpler rule.
- Once all of a flood is read in turn, the node only refuses. A client whose pipeline is full has sent nothing fresh, and what it sends after the refusals is stale by its next turn. Read at once, that is one record with a batch of live calls.
  Serving those lengthens the round, so more pipelines fill, and fewer attempts are sent at all.

**At full size**, `scripts/figures.sh -d 8 flood-creds-tcp` on fad81ad2, which has the seventh row, served 112, 130 and 98%. The other user had 156, 16 and 222 ms. In the two bad runs a round took over a second,
and clients closed 817 and 1,273 connections. The pause at 0.9 s is for that. The closed loop's own callers time out at times, so its 80,000 to 96,000 a second understate the capacity.

## The mistake: patient clients

fad81ad2 refused whatever an overloaded user had left unread for 50 ms. The peak by TCP, for 15 s, then had 231,000 to 1.6 million refusals, and waits of 4 to 7 s.
In turn with it, 2e7f7b2c had none and a worst p99 of 180 and 70 ms, and collapsed in a third run with 15% of steal.
A pile of commands is the cheapest thing to serve, and refusing it kept the user overloaded. The old rule had been saved by its own fault, since it did not see such connections as heavy.

To repeat it, 8,000 connections without TLS sent 50,000 calls a second, and three times that for 400 ms in each 2 s:

| | p99, ms | Longest, ms | Thousands refused |
|---|---|---|---|
| Before | 438, 485, 389; 1,114, 909, 532 | 700 to 5,472 | 4 to 98 |
| fad81ad2, in turn with the first three | 987, 5,931, 1,204 | 1,860 to 8,978 | 167 to 678 |
| Only after 0.45 s, in turn with the last three | 934, 803, 381 | 639 to 1,401 | 5 to 102 |
| **And equal connections wait alike**, as below | 281, 334 | 537, 569 | 0 |

## Equal connections must wait alike

At the peak every connection asks for the same, give or take chance. The level for heavy ones fell among them, so about half were read last, and bore the whole of a failover's backlog.
Two clusters ran at once and swapped cores, each with 6,000 connections, 50,000 calls a second, and 1.9 times that for half of each second:

| Read last | p50, ms | p99 | Longest |
|---|---|---|---|
| Those above the level | 24, 21, 12, 12 | 340, 414, 246, 266 | 565 to 1,057 |
| None, in turn with that | 61, 51, 26, 24 | 197, 136, 114, 112 | 129 to 418 |
| **Those above a quarter of it**, unless their user is overloaded | 26, 28, 46, 40 | 159, 131, 141, 125 | 155 to 257 |
| None, in turn with that | 38, 41, 50, 44 | 199, 148, 201, 138 | 157 to 317 |

So the tail is as short as in one queue, and a user's light clients still pass. The median pays for it. The flood then had 108 and 148% served, and the other user 17 and 25 ms.
A closed loop of deep pipelines made 444,000 to 532,000 a second on three nodes, and 474,000 to 490,000 before all this.

## What is left

- The pause of the turns, the 0.45 s and the equal waits were measured only on one core. A small peak that left its survivors room had a worst p99 of 47 and 33 ms with them, and 32 and 44 before.
- With the other user on datagrams, its p99 was 23 ms. With the flood on datagrams and the other user by TCP, it was 72.
- **Light clients of the flooding user** wait up to 0.56 s in a flood's first second, as they did before, and 11 to 49 ms afterwards, for 110 to 300.
- **A flood on few connections may never be seen as one.** With 24, their buffers can hold under 0.4 s of work, and the rest waits in the senders. To the node that is a closed loop, so it refuses nothing, and impatient clients get 4 to 7% in time.
  That happened in two of six runs, both before and after these changes. The other runs served 54 to 103% before, and 57 to 74% after, with one of 4%.

## The cost of a lone call did not fall

A call takes one `recvfrom` and one `sendto`, and shares its `epoll_wait`. Of a node's busy time, with three cores at 160,000 a second:

| | Share |
|---|--:|
| `sendto`, of which half is the client's side on loopback | 41% |
| `recvfrom`; `epoll_wait`; TCP's timers | 9%; 3%; 3% |
| The engines | 19% |
| The front and the queues | 24% |

No function of the last row has 1%, but for the prefetches. [headroom.md](headroom.md) has tried io_uring, Reno and a home for each socket. I found nothing more to take, and survivors by TCP stay full while a zone is away.
