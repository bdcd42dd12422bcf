# A zone's return at the peak

## The problem

Three survivors carried 450,000 operations a second at a p99 of 11 to 14 ms. For three or four seconds after the other two thawed, it was 780 to 1,400. That set the peak's number.

## Method

The `silent` row for 18 s, on a 32-core virtual machine that ran nothing else. Each node wrote its counters every 50 ms (2ea12508, removed in the next commit). The host's own load changed a node's capacity by a fifth from run to run, and a survivor has about a twentieth to spare.
So what counts here is the rate that the nodes served in each phase, against the 150,000 that each was offered. Runs with over 1% of steal are left out.
In the two runs of the fifth row the host was slow, with 0.6% and 0.4%, and the first still had the freeze's backlog.

## What the trace showed

| Thousands a second at a survivor | Zone away | From 0.25 to 2 s after the thaw | Lowest, while slots go back | Worst second's p99, ms |
|---|--:|--:|--:|--:|
| 664a11cf | 150 | 126 to 139 | 130 | 778 |
| 800 catch-ups a second, in the slots' order | 149, 150 | 139 to 146 | No dip | 758, 453 |
| Spare time, and slots in the order of their load | 150 | 144 to 149 | **42** | 684 |
| That, with paced hand-overs | 150 to 155 | 137 to 151 | **27, 43, 49** | 1,139; 762; 688 |
| **With short routes, hot slots first and spinning locks** | 159, 148 | 145 to 155 | No dip | 459, 344 |
| **The same, on `peak`** | 150, 150 | 148 to 151 | No dip | **31, 47** |

**Catch-up took the time that requests needed.** A slot costs its owner about 165 µs, most of it cache misses on 366 records of which 55 have changed. There are 10,900 for each survivor. A step sent only one page, but asked for the next step at once,
and a full node's workers take 2,000 steps a second each. The old rule, that a busy shard takes fewer steps, had held only for one driver.

**The routes were the dip.** Clients ask for news twice a second, and get the whole table if it has changed. When slots go back in the order of their load, or are taken over in the order of requests, the table has thousands of runs.
A node gives one table out for 200 ms, so thousands of clients each got over 100 KB, and then waited seconds before they asked again. The same struck some freezes and not others, which is why their second had a p99 of either 90 ms or 650.
The tables' sizes were worked out and not recorded. But with short routes the generator's lag in `peak` fell from 442 ms to under 2. It had been put down to its search of connections.

## The rules

| Rule | Why |
|---|---|
| Ordinary catch-ups get the time that leaves the cores 85% busy | A full node's backlog lies in the kernel and the clients, so requests' waits in the node do not show it: they were 0.6 ms while clients waited 500 |
| If that is none, their share grows from nothing to an eighth in 10 s | They must end under any load. In the 2 s before slots may go back they take 1% on average |
| Slots with 500 operations a second go first, and the rest in order | Four hot slots are a seventh of the load, and cost no more than others. The time that they free pays for the rest |
| A slot goes back once every sound member has it | Otherwise its takeover merges with the other node that has returned, and then catches it up at once, outside any pace. On [fifteen machines](machines.md) hundreds of slots had no owner for a second |
| Hand-overs pause while one is 20 ms overdue | With a successor whose disk has stalled, the simulator hands over 69 more slots, and not 218 |
| A scattered table names one owner for each 64 slots | That bounds it to about 8 KB. A call that goes to the wrong member is forwarded |

I first took the dip for slow takeovers, and built the fourth and fifth rules against it. It stayed. They were kept for what the separate machines showed.

## Headroom

A full survivor's profile: `sendto` 36%, `recvfrom` 12%, `epoll_wait` 4%, the engine 21%, the front 14%, links and disk 2%. But it was also **idle for 4%**, with 1.4% in `futex`. A worker is locked to its thread,
so one that sleeps on a lock needs two threads woken. Switches were flipped each second:

| Two nodes frozen | Closed loop, thousands a second: median (range) | At 420,000: p50, ms | p99 |
|---|---|--:|--:|
| As before | 422 (394 to 441) | 5.1 | 11.8 |
| **Locks that spin for 100 µs** | 438 (407 to 465) | 4.2 | 9.0 |
| That, and turns twice as long under a backlog | 434 (412 to 480) | 4.2 | 9.4 |

[An earlier trial](driver-apart.md) had dropped such locks since they saved no CPU. That was the wrong measure: they turn idle time into work.

A worker yields to Go's scheduler every 7 ms, which also wakes two threads. Unlocking its thread for that moment moved it to another one time in three, and was slower.

## The result

1f1cf077 in turn with ed15fc2, for 30 s. It has other work too, among it [cheaper takeovers](fleet.md). Steal was 0.8% in ed15fc2's first run, and at most 0.3% in the others.

| The worst class's p99, ms | ed15fc2 | 1f1cf077 |
|---|---|---|
| `silent` | 5,243; 434; 242 | **62, 369, 14** |
| `peak` | 3,899; 987; 745 | **20, 17, 35** |

In the run of 369, the four seconds after the thaw still had a p99 of 550 to 780. It had no trace.

The price was a slower refill of a node whose owners are saturated: [19 to 54 s for 7 to 11](#beside-saturated-owners).

e3b5ef71 likewise, for 8 s at 300,000 a second. ed15fc2's first runs had 1 to 9% of steal.

| ms | ed15fc2 | e3b5ef71 |
|---|---|---|
| `rush-2`: p99 | 7.2, 4.4, 4.5 | 8.0, 6.0, 5.9 |
| `noise`: p99 | 13.2, 9.8, 10.2 | 9.0, 8.1, 8.1 |
| `frozen`: longest wait | 104, 74, 69 | 51, 53, 52 |
| `killed`: longest wait | 35, 120, 29 | 26, 28, 81 |

## Not settled

Under a backlog, a node could read its newest sockets first, and leave the oldest for up to 200 ms. Fewer requests would then be late, though later (also in 2ea12508).
Its three runs, and the three without it, met a host on which the survivors managed only 132,000 to 140,000 each. The backlog then lies in the generator, and the p99 was 3.5 to 5.6 s against 5.1 to 6.9. That says little, so it was not kept.

Those runs also left catch-ups only what keeps the cores 75% busy. Six seconds after the thaw, over half of the slots had yet to go back.
So survivors that were over their capacity stayed so for longer than before, though a quick catch-up would pay for itself there.

## Beside saturated owners

The assured share grew while grants were used up, and shrank while they were left over. A trace of a full core showed that about half are left over, since a catch-up's work comes in round trips and a grant lasts for 10 ms.
So the share stuck near a fortieth. And survivors began from nothing, however far behind they were.

**The share now grows for as long as work queues, whether catch-ups or requests** (3a805d7a). For requests that is admission's *crowded*. Holding back protects only requests that are on time.
A survivor that keeps up is not crowded, so it begins from nothing as before. One that has been behind for 10 s has the whole eighth when the zone returns.

| Other rules, argued | Why not |
|---|---|
| No pace at all once requests have queued for 3 s | The traced node was crowded in anything from none to all of a second's notes. It is also one more threshold |
| A steeper growth, to a half | At the peak catch-ups take 4 s or more, by when that passes what a survivor has to spare |

These ran on a busy machine, with the builds in turn unless a figure is in brackets.

| Seconds | No pace (664a11cf) | Before | Now |
|---|---|---|---|
| Three nodes share a core under a closed loop, and one is refilled with 600,000 keys: until healthy | 17, 8, 8 | 24, 22, 29, 42, 19 | 15, 33, 19, 29 (11, 15, 30, 10) |
| Two survivors of three share a core, at or over their capacity, and the third thaws after 8 s: until its slots are back | | 12.6, 14.0, 8.1 | **6.9, 4.2, 7.4** |

**The refill is still slower than with no pace.** ed15fc2 took 24, 25 and 29 s. In the runs of 42, 33 and the new 29, one owner had nearly all slots when the refill began, twice because the other had [benched itself](bugs/flooded-node-benches-itself.md#one-of-three-equal-nodes).
The last three runs have that mended. In two of them the node that was being filled was benched, which made the 30.

At full size the host took up to 5% of the CPUs, and the survivors were over their capacity in five runs of six. In two such pairs of `silent`, at 450,000 and 520,000 a second, the worst second's p99 was 4.0 and 9.2 s before, and 4.6 and 6.8 now.
The two seconds after the thaw served fewer than before. **So the cost to a peak that only just fits has not been measured.**
A refill of 9 million keys beside 360,000 operations a second had one second with a p99 of 34 ms, where 25 is the aim. The others had at most 21, and nothing failed. That is one run, with about 5% of steal.

### The older limits

| Limit | Verdict |
|---|---|
| No hand-overs while a dead member is replaced | **Deleted** (f4ae032d). It kept 14,629 slots on one saturated owner for 30 s. Hand-overs keep to their successors' pace anyway |
| 32 hand-overs in a step | Stays, as the only bound for a node that stops. Its clients' p99 was 29, 40 and 57 ms without it. With it, three runs had 7 to 13 and three 66 to 185 |
| One page in a step | Stays. Spare time bounds the sum, and this the wait of one request, which could otherwise be a whole window's |
| 128 catch-ups of a peer at a time | Stays, with the least reason. Without it the stories of catch-ups pass, and slots were back as soon: 2.7 to 3.0 s either way. But only a catch-up that has yet to start can be put first |

On three small nodes, neither of the last two made a difference that showed above the noise. They are for the peak, and a trial of each at full size met up to 45% of steal.

## With datagrams

Datagrams left the cores of a survivor a fifth idle, and its one driver full. For six seconds after a thaw the p99 was then 12 to 62 ms.

`BenchmarkSilentZone` has five engines with the peak's registers and writes, and gives each phase's CPU time and allocations, which other programs hardly change. The rest is from `bench peak` on a quiet 32-core machine, with a throwaway build that counted events in each millisecond.

| Cause | Change | By itself |
|---|---|---|
| A catch-up listed the keys that it would push. That was 43 MB of garbage for each survivor, and nearly every stall came with a collection | It pushes them as it walks | The survivors allocate 40 to 50 MB a second during a catch-up, where it was 85 to 119. They do 40 without one. That is with the next change, which explains a third of it |
| Catch-ups got what four cores had to spare, and one driver did it. Its rounds grew from 0.3 ms to 0.9, and it went wide | They get what one core has to spare | See below |
| A peer's return announced 5,500 slots and queued as many catch-ups, in one step of up to 13 ms | A step takes 128 | A survivor's longest step in the thaw's first 100 ms is 1.7 to 2.8 ms in the benchmark, as in any other phase |

The three were first run together with [a shorter suspicion](failover.md#a-true-20-ms), and with a fixed 15% of one core for catch-ups. The builds alternated, for 24 s each.

| | Before | After |
|---|---|---|
| The worst class's p99, ms | 20, 21, 49 | 16, 16, 19 |
| The worst second's p99 from the thaw on | 29, 23, 62 | 12, 39, 22 |
| Thousands of calls that waited over 9 ms in a survivor, in the 6 s after the thaw | 192, 275 | 61, 75 |
| Seconds until all are caught up | 6 | About 12 |

**The driver's own busy time is no guide.** It was 75 to 90% at 90,000 calls a second and at 150,000, and 45% on a node that only followed, since shorter rounds come more often. So the driver is taken to have as much to spare as the average core.
The assured share likewise grows for one core, unless requests queue.

**Announcing slowly has a price.** A thawed node is first in rank for its former slots, and asked for 17,000 pre-votes before it had been told of their owners. A slot that has had an owner now waits until no announcement has come for 20 ms, unless a request awaits it.
Holding back every idle slot so also delayed the founding of a cluster, for nothing. Holding back only the node's own did nothing, and six runs had 1,100 to 21,000 pre-votes: it reads old announcements
before it finds its links ended, so those slots had last been another's. The present rule is shown only in the simulator, with 1 pre-vote for 64.

**Slots that go back sooner gained nothing.** These runs have the rule for one core, and later work on the collector and the driver. The host stole 0.2, 0.1 and 0% in the first row, and 1.6, 0.2 and 0% in the second.

| A returning node's first probation | The worst class's p99, ms | The worst second's from the thaw on |
|---|---|---|
| **2 s** | 30.9, 11.7, 10.2 | 57, 22, 10 |
| 0.5 s | 21.6, 13.5, 10.7 | 29, 15, 18 |

Hand-overs took 9 s or more. Even as they ended, the three survivors answered 285,000 to 325,000 calls a second, and all nodes forwarded 105,000 to 165,000.

A peer's loss still visits each slot in one step. That takes 3 to 5 ms for two peers, twice in a freeze, and made about 700 calls late.

## Left

The freeze costs about 70 ms of the survivors' time, which they make up at a twentieth of their rate. That, and the seconds in which slots go back, set the number now.


A node that returns has no say in how fast it is filled. Only each owner's window of 128 KB bounds that.
