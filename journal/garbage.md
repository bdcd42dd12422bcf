# Garbage at the peak

## The problem

Half of what a node allocated in a run of the peak was [the table of lanes](stalls.md#smaller-changes), as it doubled. Garbage brings collections on, and until then it takes fresh pages, at 12 µs each on some hosts.

## Method

Heap profiles of real nodes, sampled each 32 KiB, over 28 s of `regrid bench peak` on eight shared cores of a Xeon. The *steady* run had 100,000 calls a second from 60,000 clients, and four shards a node.
The *backlog* had 200,000 from 30,000 on nodes of one core, which is more than three survivors can take. Each figure is one node's, in MB.

## What changed

| Source | Now | Before | After |
|---|---|--:|--:|
| The table of lanes doubled a segment at a time | It is in pages of 4 KiB, and a full page is split in two (71fa86f4) | 39, 38 | 9, 16, all of it in use |
| `crypto/tls` allocates 24 bytes each time that it asks for input, and each visit ended with a read that found nothing | The poller counts the records inside, and leaves that read out (b5a12443) | 20, 13 | 5, 7 |
| In a backlog: all free rounds were in one list, so each in time served a hot slot, and grew | Rounds that have grown are kept for slots that have been hot (fc6a2950) | 4.0 to 7.5 | Under 0.9 |
| A catch-up's list of parts grew as it was read | It is made at its size (0d8995ab) | Up to 4 | Not seen |
| **All, in the steady run**, with some 13 of the profiler's own | | **125, 105** | **76, 70** |

The runs differed in which nodes were frozen, and the later one had a generator that lagged at first. So only the rows' own figures are sure.

| Lanes in one table | KiB allocated; in use | With pages | ns a new lane | With pages |
|--:|--:|--:|--:|--:|
| 8,192 | 1,021; 503 | 597; 588 | 280 | 185 |
| 60,000 | 9,999; 4,992 | 4,400; 4,364 | 303 | 210 |
| 200,000 | 32,783; 16,384 | 15,636; 15,568 | 342 | 248 |

Both forget the same lanes at their limit. A lane keeps its place within a page when that is split, so the split needs no room that it might lack.
Reserving the whole 16 MiB at once would have touched all of it, since lanes fall anywhere.

**A mistake.** The first version stalled. Go checks a pointer to an array for nil by reading from it, so each prefetch of a lane first waited for the page's first line: 0.7% of a node's time.
An explicit comparison removes that check. A list of the instructions with most samples showed it, and the same mistake in the prefetch of a slot's undos, which had 1.1% of spread transfers.

## What is left

No source has over a sixth. In a backlog the largest are the calls themselves (18), the routes that are made anew each 25 ms while owners change (11), and admission's queue (6).
Three survivors took 2,200 page faults in the second of the freeze, and all five nodes 4,000 to 7,000 in the worst seconds after the thaw. At 12 µs that is under 2% of a core for each.

Two other guesses were wrong. Listing the owners for the routes stops all shards, but only for 0.26 ms, eight times a second. And steps of over 1.5 ms came only at the freeze and the thaw, with no function over 3% of them but the prefetch.
