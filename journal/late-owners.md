# Owners that answer late

## The problem

A node that ran for 25 ms in every 100 kept its slots, and status said Healthy. Clients of the *other* nodes had a p90 of 47 ms, against 6 with that node frozen. With an eighth of a core, 15% of their commands failed.
There were five rules for slow nodes, each for one cause, and none for CPU or lost packets. Meanwhile forty busy nodes on two cores took thousands of slots from each other for nothing.

## The rule

Every frame already echoes the last that its sender has read. So each link can time how long its frames wait for an echo, which is what a request would have waited, whatever the cause.
[The architecture](../docs/recover.md#a-node-that-answers-late) has the numbers. The hard part is blame, since a slow link looks the same from both ends.

| Who decides | |
|---|---|
| Each node publishes how long its majority takes, and resigns if that is far above the others' figures. Argued | It needs a new field, so there would be no rule at all until an upgrade is finished. |
| Each neighbour treats a late node as a suspect. Argued | One bad link would stop a node from forwarding to a sound owner. It is kept only for waits of 800 ms, where those requests fail anyway, and the late node may not read complaints in time. |
| **Neighbours complain, and a node resigns if the content ones are no majority** | The packet exists, and release 5 obeys it. |

A node complains only if a majority *without* the accused is much quicker. That one condition covers a node that is slow itself, a cluster that is slow everywhere, and three survivors of five, who never have such a majority.
It also stops a cascade at a minority, since benched nodes do not count.

A benched node names no successors. So its slots go by the path of a death, the awaited ones first, and the slow node does no pacing.

**Disks stay outside the rule.** An owner needs its own disk only if the others are no majority, and then it could not be replaced to any gain. So a slow disk makes no answer late, and a stalled one already gave its slots away after 1 s.

## What it deleted

| Rule | Now |
|---|---|
| Remote nodes, with a verdict after 5 to 10 s | Lag, in under 2 s |
| Clogged nodes, and the flag for a narrow link | Lag |
| Races of padding, retrials and their debts | Lag, and terms that grow |
| Detours round one narrow link | Lanes let small requests pass there, but only once an upgrade is finished. So detours [came back, with a simpler race](bugs/one-narrow-link-is-not-avoided.md#it-came-back) |

That is about 370 lines, for about 260. It also mended [a restart beside a remote node](bugs/restart-beside-a-remote-node.md) and [a chain of links](bugs/chain-of-links-hides-an-owner.md).
The stories of padding and detours went. Those in which a client is harmed remain, some in their form with lanes.

## What went wrong on the way

| Version | What happened | Change |
|---|---|---|
| Only waits for echoes | When all paths grew by 20 ms, the one busy owner was benched. The others' links were at rest, where the wait for a heartbeat hides 90 ms. | Round trips count too |
| Round trips count on all links | An owner with a full core had a lag of 12 to 24 ms, against a limit of about 26. | They count only for the majority, and 25 ms is harmless, not 20. The same loads then showed 0 to 14. |
| A term of 2 s | With an eighth of a core, a node without slots lags only 1 to 10 ms. It had slots again after 2.5 s, and the p99 was 369 ms once more. | 5, 20 and 80 s, and a quicker verdict at a relapse |
| That alone | The relapse came after 8 s, for a p99 of 185 to 400 ms. | The majority's lag was nought throughout. So a benched node is allowed none either |
| No lag for lanes | In the simulator, an owner whose uplink takes 2 s for a value lost that slot by its watchdog, and got it back as soon as the lane had drained. 24 to 33 reads of 100 were late. | A lane's wait beyond 800 ms counts: 6 were late |
| A resignation keeps its place in the lane | It waited behind the very values that had caused it. | A copy goes ahead |
| Status has a note | It said Healthy, and seconds later thousands of slots moved. | It is a problem |

## Figures

| Fault at one node | Before | Now |
|---|---|---|
| It runs for 25 ms in 100; three nodes | p90 47 ms, p99 75 | 7 and 11. Benched after about 1.5 s |
| It has an eighth of its core; five nodes at 250,000 a second | Median 150 to 540 ms, and 15% fail | In two runs, the median was back at 4 to 6 ms within 2 s, and stayed there. Until then 92 commands failed in one, and none in the other |
| It loses 5% of its packets; three nodes | Its slots moved after 18 s | After 1.1 s, with the first version |

The figures before are a tester's, which was a model.

No node was complained of in the peak with its three survivors saturated, nor under a flood of four times capacity, one hot register, or large values. The host took 6 to 28% of the CPUs in those runs.
The highest usual lags were 11, 24, 0 and 24 ms, where a complaint needs 25 more than three times the majority's.

**The cost to the rush** is a clock comparison or a queue entry for each frame, and a sort of sixteen numbers for each link, ten times a second. Nothing is added for a request. It was not timed against the build before.

## Wrong suspicions

Forty nodes shared two cores, under three bursts of load of 4 s. Each figure is one run on a busy machine.

| A node waits at least | Suspicions | |
|---|--:|---|
| As before | 57, 25 | |
| Three times a majority's worst lag | 0 | A far site's pacing counts as lag, so its node suspected after 88 ms, not 49. The loss of a near site cost up to 510 ms, not 417. A story of a narrow link failed for 19 seeds of 30, not 7. |
| Four times its own longest pause | 23 | A node sees only the part of a pause that outlasts its next timer. |
| **The first, but only if it has been paused itself** | 12 | It changes nothing on a machine with cores to spare. No slot was taken. |

Under 20 s of load, two runs of three still had over 800 takeovers. Traces showed suspicions in the load's first moments, before any lag was known. So a node that has just been paused takes its peers to be at rest.
With 50 ms of that, two runs had 0 and 15 takeovers. With 200 ms, five had none.

On a busier machine, four runs of nine still had 12 to 1,230. A line for each suspicion and complaint showed two causes:

| Seen | Change (d2d4526d) |
|---|---|
| In the load's first second, five neighbours suspected one node after 208 to 219 ms. To take a peer to be at rest had added nothing for one that was | Four times the node's own pause comes on top of the 200 ms |
| The busiest nodes usually lagged 80 to 240 ms, over three times what a majority did. They were benched, and five within 2 s | No complaint under four times the node's own pause. That was 190 to 600 ms at each of some seventy complaints |

Five runs in a row then had none. The 12 takeovers of one earlier run were an owner's that had made no progress for a second, which these do not address.
The price is that a throttled node keeps its slots while its neighbours are paused for a quarter of its lag or more.
My first traces were full of lost peers and benched nodes, but those came from founding the cluster, before the load.

A loss during probation no longer doubles it. The node had been given no slots, so that loss cost nothing. This ends the [uneven return after a thaw](zone-loss.md#the-way-back), in the simulator.

**Silence forgets less.** After 450 ms an owner used to forget a member's answers in every slot, though safety needs that only when a link ends. Now it forgets them when the slot is next used.
That is where it sums its followers up anyway, so no request pays for a test. What is kept is what a mere delay would keep, so the exhaustive search needed no new step.
After a freeze of 1 s at 500 writes a second, the next 1.5 s carried 1.4 to 1.9 MB, against 2.6 to 2.8. The rest is announcements, which members still need. Under the rush every slot is used, and nothing is gained.

To keep sending to a silent member until its link ends would forget nothing at all. But at the peak that is tens of MB for a dead zone, just when the survivors have least to spare. It was not built.

**Suspicion stays at 30 ms.** In the rush, survivors suspected a frozen node after 30 to 38 ms, and their patience was 30 or 32 at the median and 40 to 52 at the 90th percentile.
A wrong suspicion by a majority now takes all of a node's slots at once, and heartbeats may be 15 ms apart. So 20 ms was not tried again.

## Left

- A steady delay of up to 300 ms counts as distance after 5 to 10 s, and is left to the map's rule for far nodes.
