# The seconds after a thaw, and those of a growth

## The problem

After the peak's zone had returned, each second's p99 stayed at 8 to 13 ms to the end of the run, where it had been 4 to 5. The disks' traffic rose from 120 to 310 MB/s, and two runs had once [stalled](short-turns.md#where-the-peak-stands).

## Method

A throwaway build had each node write a line each second: its counters, the share of its calls that took over 8 ms (*late*), and the time in catch-ups, tidying, compaction and joins of pages.
It ran `peak`, `grow` and `refill` on a 32-core virtual machine that ran nothing else. **The host was quiet only for the runs before the changes.** In those after them it stole 4 to 12%, so they show what the nodes did, and not what that gains.

## The disk was innocent

| Of one node, each second | MB |
|---|--:|
| New records | 16 |
| With headers and the rest of each block | 19 |
| With the first filling of each new extent | 40 |
| A thawed node, once its catch-up is in full flow | 56 to 100 |

So 120 is three nodes, and 310 is five and the catch-up. The file grows throughout a run, since it frees nothing before it has passed the [carry's lag](carry.md). Nothing was released, and a survivor carried a fifth as much as was new, at most.
Commits took 0.4 to 0.6 ms on average in every phase.

In `grow` one commit did give back dozens of extents, and took up to 16 ms. I bounded that to two, and then saw that those seconds had a p99 of 7 to 9 ms. Two tests want the room back promptly, so it was not kept.

## What made calls late

| Cause | Seen | Change |
|---|---|---|
| **Joins of pages.** A thaw makes a survivor go wide, and a wide node [joined its pages](spread.md) | Up to 470 ms of a worker in each second, in pieces of 10 to 17 ms. Such seconds had 3 to 15% late. The cores then looked full, so catch-ups got next to nothing | None while a neighbour is unfit or slots or states change hands, unless requests queue anyway (fa79a747, 49e2de07) |
| **The hottest slot stayed with a survivor**, with 100,000 calls a second | For 9 s in one run, and to the end in two. "Hot slots first" held only for its start. Its receipts take many pages, and each waited behind 31 other slots' pages, within 1 or 2% of a core | A slot with 500 operations a second has its own lane, and needs no spare time (3728cff9). It went back after 2 s, which is the probation, in both runs since |
| **Spare time came in lumps**, every 10 ms | By reading | It comes in evenly (c6aca67f) |
| Shards with no slot to give back took their part of it | A survivor gave half of its slots back in a second, and took 5 s for the rest | Their catch-ups wait for the others' (the same commit) |
| Hand-overs went in a burst when the probation ended | A second in which one survivor gave away 1,078 had 30% late | 8 in a step beside clients, not 32 (3803fedd) |
| **Go's collections** | About three in a run, on any nodes. Each made 5 to 14% of that second's calls late, at all nodes | Hardly any: crews' sets are used again, which were 8 MB of a small thawed node's garbage. **They are now the largest part** |

| Run | Steal, % | Worst class's p99, ms | Each second's p99 from the thaw on |
|---|--:|--:|---|
| 5fa246dc | 0.2 | 16.9 | 21, 13, 34, 11, 10, 8, 9, 11, 13, 10, 12, 11, 9 |
| The same | 0.3 | 14.9 | 20, 12, 12, 11, 38, 10, 9, 20, 20, 10, 9, 10, 9 |
| No joins at all, and an even fifth of a core for catch-ups | 1.0 | 14.8 | 14, 16, 21, 11, 11, 9, 16, 8, 10, 8, 11, 8, 9 |
| No joins, and **no catch-ups**. It had no collection either | 0.1 | 10.9 | 15, 8, 9, 6, 8, 8, 8, 8, 9, 9, 10, 8, 8 |
| The changes but that for hot slots | 3.8 | 18.6 | 16, 13, 12, 17, 18, 13, 16, 15, 19, 29, 16, 14, 18 |
| With it, and pages at half the price | 3.9 | 17.5 | 16, 10, 13, 34, 11, 8, 18, 16, 25, 15, 16, 17, 15 |
| The same | 11.8 | 34.3 | 33, 18, 56, 37, 23, 24, 22, 29, 30, 30, 37, 39, 24 |

The fourth row is about the best that pacing can do: three nodes have a p99 of 8 ms by themselves. A faster catch-up does not bring the healthy 5 ms back within the run, since three fifths of it come after the slots have gone back.

**A page costs about a third of what it is charged**: 0.65 µs for each state that it pushes, without the sending. At half the price slots were back in 7 s, not 11 or more. But the seconds after that were no better, on a host that hid any small difference. So the price stays.

**The stall was not seen again** in these seven runs. A join took up to 55 ms, and joins went on until the run's last seconds, so they are a guess as good as the disk.

## Three nodes become five

| `grow`, at 70% of three nodes' capacity | Operations a second | Steal, % | The worst second's p99, ms | Seconds over 25 |
|---|--:|--:|--:|--:|
| 5fa246dc, which moves [first what it gives away](moves.md#the-slots-that-are-given-away-go-first) | 1,042,000 | 0 | 32.4 | 2 |
| With brief accounts, and no joins meanwhile | 792,000 | 0.1 | 24.2 | 0 |
| With true routes too | 255,000 | 4.8 | 303 | Most, also before the growth |

The copying itself cost 2 to 4 ms. So I did not pace moves by the owner's queue, as planned. The bad seconds were the first, and one with a collection. Nodes of one core showed why:

- **The steward's looks for room** each took 40 ms of its CPU, mostly to decode and look up the sizes of 16,384 slots. It takes seven in the first 6 s. Once slots are released, it now asks only for each node's largest slot,
  and for all sizes if the moves might not fit at that size (9dad9c8e). Three runs had three to five seconds with a p99 over 30 ms at the start. Now there is one at most, that of the release.
- **Clients were sent to the newcomers at once.** A node named the planned owner of any slot that the map no longer gave it, though it still held that slot. Only the steward's word mended that, a second or two later.
  Each newcomer got 53,000 calls a second to forward, before it had been told of the owners (0ca384da). It now gets next to none before it owns slots.

On a busy machine, the second in which they joined had 15, 99 and 50 ms before, and 9, 29 and 105 after, in turn. Five more runs after had 7 to 39.

## A refill

5fa246dc met the aim in its one run: 22.4 ms in the second of the kill, and at most 9 during the refill. A run after the changes met 6% of steal, and had 137.
With one core a node, the newcomer is full for 2 s and the p99 is 13 to 31 ms, before and after. It owns its slots by then, and still has no say in how fast it is filled.

## The longest wait after a kill is the client's

A datagram that a dying node has taken gets no answer, and its client repeats it after six times its usual wait, and up to a quarter more. With a usual wait of 2.5 ms that is 15 to 19 ms, and for a client that has had one long wait it is over 30.
With one core a node, that second's p99 was 13.6 to 14.1 ms in three runs, just above the least such wait. So no faster takeover would bring 21 to 34 ms down to 20.

The generator takes no notice of ICMP, as the Go client does. So thousands of its calls wait that long, and not only those that were open. I left that, since on loopback every packet bounces, while a real host limits how many do.

### The most patient client

The longest wait is a maximum over thousands of clients, while needless repeats come from the least patient. So the spread between clients is pure loss, and most of it came from one rule: a single late call doubled a client's wait for a second or two.
Now it takes two late calls in a row, or a node that sheds load.

A model gave 2,000 Senders waits with a log-normal spread, and one in 1,000 of 5 to 30 ms more.

| With a median of 2 ms | Calls that are repeated, % | The timer's p99 among clients, ms | The longest |
|---|--:|--:|--:|
| Before | 0.078 | 24 | 47 |
| **One late call counts little** | 0.080 | 19 | 26 |
| That, with 13 ms at least and no jitter | 0.084 | 16 | 23 |
| That, with five times the usual wait | 0.085 | 13 | 19 |

With a median of 0.8 ms, the longest fell from 44 ms to 16. The last two rows repeat 1.4 and 1.8 times as often with a median of 3.3 ms, and sent a fifth more repeats in a real flood, so they were not kept.
I first read those floods as serving less too. But whichever build ran second did worse.

**That 20 ms is met has not been shown.** With three nodes of one or two cores the longest wait was 18 to 40 ms with the old timer and with the last row's, and there it is not the timer's: a trace showed every repeat leaving after 13 ms,
and the answers coming together 20 to 35 ms after the kill. No request asks for the dead node's slots before its repeat, so by then each survivor has begun to take 2,700 idle ones, and the awaited ones wait among them.
Five nodes of four cores have about a seventh of that work for each core.

To probe a silent node early, so that its kernel says that the port is closed, was not built. A real host limits such answers, so it would mostly help on loopback.

## A return over a real network

On [fifteen servers](where-the-time-goes.md) the catch-up took over 31 s. To trace it, three nodes of one core had 6 million registers and 150,000 operations a second, behind a proxy with a round trip of 17 ms. One was frozen for 15 s.
A throwaway build counted what each page waited for, and fixed the spare time at the fifth of a core that those servers had.

**It was the window, and not the spare time.** 128 KiB in each round trip is 7 MB a second. With the rush, five sixths of that were not even sent: a page was charged 16 bytes for each record that it only looked at.
At 15 ns a byte that is also five times what a look takes. The pages really took 26 ms in each second.

| Seconds until a survivor has caught the node up; one run each | The rush | Spread writes |
|---|--:|--:|
| Before | 8 | |
| A look counts 4 bytes | 2.7 | 10 |
| **And the window grows while a link between machines has no standing queue** | 2.3 | 7 |

Spare time is then the bound. In the seconds in which slots went back, the p99 was 70 to 80 ms before and 65 to 76 after: four round trips, for a forwarded call that meets a takeover.
To go by each page's own delay was not built, since those servers' round trips vary fourfold with no queue.

Slots go back at 700 a second from each stand-in there, which is the pace of their successors. That took 4 s for 2,730, and would take one for a survivor of fifteen.
What a page is charged for a state that it sends is still three times too high. It stays, since a lower price would also raise the share that full cores must give. None of this has run on separate machines.
