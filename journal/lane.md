# A lane for large messages

## The problem

All mail for a peer shared one queue. On uplinks of 50 Mbit/s, one write of 1 MiB every 4 s held its owner's heartbeats up for over 300 ms, and caused some 30,000 takeovers in 20 s.
And while a member caught up on such values over 8 Mbit/s, most small writes that needed it failed.

Two cures had been proposed: a lane in the link, or values stored as small parts that the catch-up's pages could carry. Both were built.

| | Before | Small parts (567d110d, removed in dc0e1cf7) | **The lane** (f36aba34) |
|---|---|---|---|
| That write, at its owner: takeovers; longest small write | 32,648; 843 ms | 0; 71 ms | 0; 23, 28 and 40 ms |
| … the longest large one | failed | 672 ms | 559 to 595 ms |
| The same through another node: longest small write | not run | **221 ms** | 26 ms |
| Small writes done in 10 s beside the catch-up, 50 ms apart | most failed | 84 | 149, 152 |
| Rewrites of 1 MiB in 15 s, on loopback | | 646 | 957 |

These are single runs unless several are given, on three cores of a busy machine. Of ten later runs of the first case, nine passed. One, beside a heavy load of tests, had 260 takeovers. The five after it counted dropped packets, and had none.
In a pair of their own, the lane made 1,297 such rewrites and the build before it 1,201.

The spike of parts was some 25 lines, since a part can be a splice that appends. But it covers only what consensus sends, and a client's value first travels as a forward or last as a reply.
Each page costs two round trips and a sync, every read must put the value together, and values stored by earlier releases stay whole. The lane is 550 lines, and covers all messages.

## How it works

| Question | Chosen | The other way, and why not |
|---|---|---|
| Where? | **In the link layer**, as messages in ordinary frames. The simulator runs it | In the transport, paced by the kernel. An earlier spike did that, and still had 71 takeovers, probably because TCP fills a short queue until it drops |
| What is large? | **16 KiB in a row for one slot**, in one step's mail | Single messages: a page of a catch-up is thousands of small ones |
| What goes with it? | **All of that step's mail of the slot**, as one *parcel*, and later mail until it has left | Only the large message: a warning must arrive in one batch with the forwards that it is about |
| And its batch? | **A stub stays, and counts as a refusal.** The slot answers for itself later | A second series of batches would have touched the leader |
| How much leaves at once? | **What the link carries in a round trip and 1 ms.** The receiver times a burst from its first frame to its last | A window by round trips. A peer that waits for a CPU has long ones, and would get the least. It reads a burst in one go, so here its bursts grow |
| Which parcel first? | **The smaller**, until the link has carried 16 times the other's size | In turns, twelve values would all arrive at the end |

A message that fits the open burst stays in its frame, so a wide link copies nothing more than before. It is timed all the same, or a link that narrows would go unnoticed.
A parcel's time in the lane counts as its frame's delay, so deadlines and dates needed no new rule.

## What went wrong

- **With the lane alone, the first large write still failed.** New data went to all four members at once, which takes that uplink over 0.7 s. Such a change now goes to a majority first too, if the lanes would take 100 ms.
  And a member that was left out was asked after 20 ms, which undid that. It is now asked only after the time that its own link would have taken.
- **One order for a whole slot** let a member's catch-up hold up the replies to its forwards. Requests and replies now have a line of their own.
- **The hub did not await a shard that had only a stub.** Between nodes with different numbers of shards, the rest of that batch would have got no answer. It showed when a story failed to catch the planted mistake of a stub that counts.
- By reading: a parcel bore the hub's time, and its question the step's, which is earlier. The question would have counted as answered while it waited.

## It does nothing for the `bulk` row

That row puts 100 MB/s of rewrites beside the rush, and its p99 was meant to come within 1.5 times the plain rush's. It is still 2.4 times.
These are runs of 5 s on 32 cores, of one build with switches. The share of CPU time that the host took is in brackets.

| | p50, ms | p99, ms |
|---|---|---|
| The plain rush on four cores | 2.4, 2.8 | 4.2 (0.2%), 5.8 (1.2%) |
| `bulk` | 4.6, 4.9, 6.0 | 9.9 (0.2%), 10.5 (0.4%), 22.5 (2.2%) |
| … without the lane | 4.5, 4.8, 6.2 | 10.2 (0%), 10.6 (0.3%), 17.0 (2.6%) |
| … carrying at most 8 KiB in a step | 5.4 | 10.5 (1.1%) |
| … with extents of 16 MiB, so that few commits span two | 4.9 | 24.6 (0.4%) |
| … sending to all members at once | 5.2 | 14.0 (0.9%) |
| … with all three | 4.2 | 41.5 (0.1%) |

On loopback no link is the narrow place. The five nodes write some 900 MB/s to one disk, which is the likely one. These trials do not show that, though: none of them lowered the bytes written, presumably because a file that grows fills each new extent first.

**Commits of their own for large values would meet the target.** A spike (2ea12508, removed in the next commit) took states of 32 KiB out of the commits and the carry, and had a thread write 1.5 times their bytes to a second file, with `O_DSYNC`.
Nothing waited for that file or read it, so it is only a bound, and loses data. Two runs of 5 s each, in turn:

| | p50, ms | p99, ms |
|---|---|---|
| The plain rush | 2.4, 2.0 | 4.8 (0.8%), 3.4 (0.1%) |
| `bulk` | 5.1, 4.3 | 13.4 (2.1%), 9.0 (0.1%) |
| … with the second file | 3.1, 3.0 | 5.5 (0.2%), 5.2 (0.2%) |
| … with large states not written at all | 2.8, 2.6 | 5.8 (0.3%), 4.4 (0.2%) |

So the cause is the size of the commit that a small write waits for, and not the disk's load. **It is not built.** The likely design writes a large part ahead, in extents of its own, and has the commit name it.
It was weighed again before the release, and left out. Four things rest on there being one sequence of commits, and a mistake in any of them loses data:

| Today | It would need |
|---|---|
| One commit's number vouches for all that a shard holds, in every answer, promise and sweep | A number for each slot, with the slot's later records held back behind its large one. That is a change to consensus |
| A turn of the carry frees every commit before it, as soon as its own is durable | To wait for the turn's large parts too |
| Only the last commit can be torn, which tells a power cut from damage. One position shows an old copy | Both, for two streams |
| A full disk has room to write all live data once more | That reserve for each stream |

Nor is there a short cut within one sequence. The row's values have only 64 KiB, so slicing them would not make commits smaller.
On one node under those 100 MB/s, the usual commit that crossed an extent wrote 223 KiB: 110 µs to lay it out, 540 to write, 380 to sync, and 25 to allocate. So nearly nine tenths were the disk's.

The plain rush took 39.4 µs of CPU an operation with the lane and [the reservations](reserving.md), and 38.8 before. That is one pair of runs, with 5 to 7% stolen and other changes in between.

## What it deleted

With it, the rule for late owners could replace the races of padding and the detours round narrow links. The catch-up's windows and the limit on fetching campaigns stay, since links have no lane before the finish.

## What is left

- Small keys that share the slot wait for its large value, if the majority needs that link.
- A tunnel has no lane, and so neither have most forwards in a cluster of over 64 nodes. Nor has any link before `upgrade finish`.
- A link that narrows takes up to five bursts to be believed.
- Other frames pass a value in the network, but not on the disk: see [large values](large-values.md#what-still-misses).
