# What makes the peak's calls late

## The problem

On a quiet host the peak's p99 was just under 10 ms. But about one run in eight had a stall of 0.4 to 0.8 s, some 11 s after the thaw, which [two searches](after-the-thaw.md) had not explained.
They had looked at whole seconds, and at runs that happened not to have it.

## Method

A p99 of 10 ms allows 1% of calls to be *late*, that is, to take longer. So a throwaway build counted the late ones in each 10 ms. Each worker of the nodes and the generator logged any part of a turn that took over 4 ms,
with what `getrusage` said of it: computing, page faults, preempted or blocked. Slow commits, collections, joins, takeovers and the kernel's flushes were logged too. A script then gave each spell of late calls the event that overlapped it most.

All runs are `regrid bench peak` on a 32-core AMD EPYC virtual machine that ran nothing else. Three things could be added to a run:

| | |
|---|---|
| *Fresh memory* | A program first takes all memory that the machine has touched before. A first touch costs **12 µs a page** there, and a later one 2 |
| *Noise* | 1% of each node's core is taken, in bursts of 8 ms on average |
| *Pauses* | Four nodes are stopped for 40 ms each: one before the freeze, and three 3, 6 and 9 s after the thaw |

## Where the 1% goes

These are percentages of all calls, in two plain runs before the changes and two after. The hottest register's writes are late about half as often again.

| Late calls, % | The limit | Before | After |
|---|--:|---|---|
| The freeze | 0.18 | 0.29, 0.27 | 0.43, 0.25 |
| The thaw's first 0.3 s. The 0.28 had two collections | 0 | 0.28, 0.07 | 0.06, 0 |
| Go's collections | 0 | 0.09, 0.19 | 0, 0.07 |
| Workers that wait for each other, slow commits, and the rest | 0 | 0.08, 0.03 | 0.09, 0.12 |
| **All** | | **0.74, 0.56** | **0.58, 0.44** |
| The worst class's p99, ms | | 9.1, 8.6 | 9.2, 8.8 |
| Steal, % | | 0.2, 0 | 0.4, 0 |

The freeze's limit is the two fifths of 60,000 clients whose next call goes to a silent node, and waits for its timer. So on a quiet host there was little to gain. The gain is in what follows.

## The stall

With noise it came in two runs of two, for about 1 s. Every node then allocated 300 to 450 MB more than usual, nearly all for catch-ups and takeovers. **With pauses it came in seven runs of seven**, and lasted for 1 to 4 s.

While the two that have returned are still behind, the other three are a bare majority. If one of those is silent for 20 ms, it is suspected, and then

- its slots are taken over, and each takeover at once sends both laggards all that they lack, and
- every other slot that has a request needs a laggard, and starts its catch-ups at once, by full listings.

That is work which the pace would have spread over 10 s. It makes steps long, which causes more suspicions. It also grows Go's heap, and a run reaches memory that no earlier one has touched only near its end. That is why it was worst after 30 s.
The same pause before the freeze made 0.03 to 0.16% late. So "a false suspicion costs little" holds only while there is a member to spare.

I did not catch an unprovoked stall with the takeovers logged, so that the earlier ones began with a suspicion is an inference. One at 30.8 s, on a host with 4% of steal, had the same page faults and more garbage than usual.

| With pauses | The worst class's p99, ms | Steal, % | MB that a node allocates |
|---|---|---|---|
| Before | 266, 230, 206, 387, 285 | 0.7, 0.8, 0.1, 0.6, 1.1 | 430 to 830 |
| A catch-up's hurry ends once its slot has a majority without it (665bddc2, removed in 9c6a2d57) | 836, 75, 281 | 2, 1.4, 2 | 240 to 580 |
| **That, and patience with a member that a backlog relies on** (47b6ed27), in turn with it | **20, 19**, 1,114 | 0.2, 0.7, 8.9 | 140 to 190, and up to 370 |

The 1,114 was late from its first second, with slow commits. The first rule saved garbage and no waits, since the takeovers did the harm by themselves. It was taken out. Without it, a run on a quiet host had 11 ms. Another, with 2% of steal, was endless: the first pause had moved slots, and the survivors then fell behind for 6 s at the freeze.
Four pauses make about half a percent late by their own length, so those runs hardly meet 10 ms.

**The rule.** Each 100 ms, an owner with more catch-ups waiting than may run looks at eight of them. A member without which such a slot has no current majority is given 200 ms, as a resting one is.
The price is that a third node that really freezes in those seconds is replaced 180 ms later. A broken link still counts at once.

| Other rules, argued | Why not |
|---|---|
| Count the neighbours that are behind | It takes the number of replicas, learners and dead members into account by hand. A slot's own header knows |
| A laggard ranks last as a successor | Whoever wins still needs a laggard's vote, and so must catch it up |
| No catch-up without a request for that slot | At the peak nearly every slot has one within 40 ms |

## Smaller changes

They were timed only together, in the first table, and with fresh memory: a p99 of 17.9 and 49 before, and 14.4 and 12.9 after. The first of those pairs lacked the last row.

| Change | Why |
|---|---|
| A worker that needs all shards gives up after 1 ms, and tries again later (50fbce74) | One that had lost its CPU in a step stopped all four shards at the next such call, of which there are 10 to 30 a second. Workers had slept 0.36 s there in a run |
| None waits for another's look at the heap (the same) | 0.35 s in a run |
| Small pages are touched between turns, up to 16 MB ahead for each shard (7a5e6df8) | A node's table grows by 4,000 pages a second. With fresh memory, long steps with faults fell from 33 and 75 in a run to 17 and 33 |
| A stripe's owners are counted without a map (80646d43) | Making the hints took 1.4 s of CPU in a run, on the workers' cores, and nearly half of that was the table |
| The heap may grow to 512 MiB, or a sixteenth of the budget (7a5e6df8) | Four collections in a run became none or one |

**The last does not end collections.** It ends the one that tables cause as a rush begins: half of a run's garbage is the table of lanes, as it doubles. Go still collects every two minutes, which a run of 30 s does not see.
In a run of 150 s without this change, eight collections in all made 0.03% late.

| Tried, and not kept | Result |
|---|---|
| Wide workers spin in place of their rests, switched each second | The mean wait fell from 2.5 to 2.25 ms, for a tenth more CPU. Late calls were as many. I had hoped that steal was mostly the waking of halted CPUs, but those hosts had none to show it |
| All other threads as `SCHED_BATCH`, so that they do not preempt a step | One run. Fewer steps were preempted, but collections cost as much, and more commits were slow |
| No collections at all | 7.9, 7.7, 7, 7.5 and 6.3, against 11.6, 7.3 and 7.3. Three of the five also spun in half of their seconds |

These three were switches in the throwaway build, of a few lines each.

## What stands in the way

- **Steal.** With noise, 2.5% of calls were late in the best run. A worker holds a shard for 30% of its time and a link for 8%, and with two nodes away each write needs all three survivors.
- **Not every stall is gone.** Of six runs with all these changes, one had a p99 of 362 ms, with 1.4% of steal and a generator that lagged as much. It had no logging, so its cause is not known.
  Eight more had logging. With 0 to 0.2% of steal they had 7.1, 7.4, 8.8, 8.1 and 9.6. With 5 to 8% they had 356, 81 and 33, and slow commits made 10 to 13% late.
  The 356 also fell behind for 4 s from the thaw, with page faults and joins but **no false takeover**. So there is [a second kind of stall](#the-second-kind-is-a-backlog-and-steal-sets-a-floor).
- **One disk.** All five nodes commit to it. In a run of 150 s something else flushed 100 MB every 5 s for half a minute, which stopped all commits for up to 80 ms, and gave a p99 of 24. I did not find the writer.
  In `refill`, deleting the old directory stopped the other nodes' commits for 185 ms. That second had a p99 of 157, and the refill itself made 0.03% late.
- **A backlog grows Go's heap.** On fresh memory the freeze cost 0.3 to 0.7%, and not 0.26.

## The second kind is a backlog, and steal sets a floor

I went back with the lanes' [garbage](garbage.md) gone, and provoked it: 3% of each core was taken in bursts of 8 ms, on fresh memory. Each variant was a switch of one line in the throwaway build. No answer was wrong.

| Variant | Late calls, % | The worst class's p99, ms | Steal, % |
|---|---|---|---|
| No noise, as it is | 0.73, 0.38 | 10.6, 7.9 | 0.8, 0.1 |
| No detours for datagrams, in turn with that | 0.42, 0.96 | 8.9, 11.3 | 0.1, 1.2 |
| Noise | 5.2 | 36 | 0 |
| And no joins of pages during a return, even if requests queue | 7.6 | 48 | 0.3 |
| That, and no detours | 8.3, 9.0 | 87, 42 | 0.2, 0.7 |

Neither switch gained, so neither was kept. I had guessed that a client with 7.5 calls a second learns only noise from its waits, and so forwards most just when the cluster is busiest. The CPU for a call was the same without detours.

**The page faults had misled me.** The log blames a long turn on them if it computed and had any at all. Those turns were the reading of a backlog, which may take 10 ms. They follow a stall, and do not cause it.
Three survivors have about an eighth of their cores to spare, so a stall of 100 ms takes several times as long to work off. None of these four runs collapsed.

**Why steal cannot be hidden with a zone away.** A write then needs one shard at each of three nodes, and the workers that read and answer it. Batches are already by shard, so a worker that loses its CPU holds up only its own.
A call thus depends on about one and a half cores being there, and late calls were 1.5 to 2.5 times the share that was taken. The freeze itself uses 0.25 of the 1%. So the target holds up to about 0.4% of steal in such bursts, and only a fourth survivor or shorter steps would raise that.

**A shorter timer does not bring a kill under 20 ms.** With four times the usual wait, for six, the longest wait was 32 and 20 ms. With three times and no jitter, which is the least of 10 ms for nearly all, it was 28 and 25; with five, 21 and 29; and unchanged, 36 and 31, at more steal.
So the last 10 ms are the takeover's. With four, the flood's closed loop also fell from 135,000 a second to 97,000 in its one run.
