# Data centres

With two near sites and one 60 ms away, the far node owned a fifth of the slots. Each of their operations waited for a near member, so the
rush's p99 went from about 20 ms to 140. The far node should vote and own nothing.

## Where the decision lives

| Option | For | Against |
|---|---|---|
| Each owner decides, from a distance in every frame | No steward is needed | The map would still name the far node. Its slots would be stand-ins for good: reported every second, looked up at the steward for clients' routes, excused in `status`, and moved again after each restart. |
| The map lists far nodes | Routes, `status` and heirs already follow the map's order | Far is relative. Someone must gather all distances, though only exceptions are reported. |
| **The map records distances**, and the order is a function of them | The same, and a node reports only when its own entry is wrong | Each change is a revision |

Only the last was built. A cluster in one building records nothing and sends nothing.

A member is compared with the **median** of its group, not with the best. A node that is dead or new has no distance, which reads as zero.
Against the best, it would have made all others far and drawn every slot to itself.

A distance counts dead members by their last round trips. When a near site fails, every survivor's majority is 60 ms away. By the
present round trips the far node would then be as good as any, and would take a third of the slots just as the cluster is at its weakest.

The engine gets each member's tier beside the order. Without it, a slot whose owner and heir were at the lost site went by hash, and
a far stand-in kept its slots until the preferred owner itself was back.

## A wrong guess: round trips are quiet

The first version reported any distance that had been 3 ms off for 1.5 s. Among 200 nodes on crowded cores, scheduling delays passed for distances,
and the map changed every three seconds. A distance must now be steady within an eighth for 3 s and 5 ms off, and the steward records at most every 20 s.
On cores of their own the 200 then changed the map never. The crowded run was not repeated.

## Losing a near site

Five nodes, zones of two, two and one, the rush at 100,000 a second, and a near zone frozen. The kernel had no `netem`, so the delay came from the fault runs' proxy.

| Step | Longest wait | All slots owned |
|---|--:|--:|
| Placement alone (30,000 a second, on shared cores) | 3.0 s, with errors | after over 5 s |
| Elections allow for the round trip, and silence does not | 918 ms | 1.1 s |
| Ranks are redone, and a lagging member is caught up at once | 770 ms | 1.2 s |

- **Silence.** Four standing round trips were added to suspicion, so the far member vouched for the dead owner for 290 ms, and the majority needed it. Only a queue is added now.
- **Duels.** With a bare majority, two campaigns for one slot both fail. Ranks were 20 ms apart, and a prepare took 90 ms to be seen. Each rank now gets two round trips, and idle slots are left alone while others are filling vacancies.
- **96 at a time** was meant to bound work, but at 60 ms it allowed about 480 slots a second. The bound now grows with the round trip, and starts are bounded for each tick.
  At first the trip was noted when a slot fell vacant. At a start none is known yet, so it stayed at 96.
- **The first sweep was bound to fail.** The far member always lacks the last writes, and the merge has just seen which. The new owner now sends them at once. In the simulator that took the longest wait from 573 ms to 513.
- **A quarter of a trip** of waiting keeps the first pre-vote from arriving just before the far member's own suspicion. Sparing retries that wait brought the simulator under 500 ms.

These were not measured apart on real processes. A repeat with suspicion at 30 ms gave 758 ms and 1.2 s. One with 19% of the CPUs' time stolen had waits of 2.8 s.

**The aim of 500 ms is missed.** A hot slot needs pre-vote, prepare, survey, listing, offer, sweep and the operation: seven trips, or 420 ms, after 65 ms of suspicion and waiting.
The rest is probably the work of 8,192 takeovers on four cores. Two trips could still go: a survey's answer could bring the listing, and operations could follow the sweep without waiting for it.

## At the full rate, on separate machines

Five four-core virtual machines, 2 to 3 ms apart through tunnels, with one 60 ms away, and one pipelined generator. With the far site in place the rush at 300,000 a second had a p99 of
12 to 21 ms in each second. At 280,000 without the delay it was 12 to 25, in other runs.

**Losing a near site at that rate was an outage, which the runs at 100,000 had hidden.** The takeovers ended within a second, and then most requests were refused for as long as the site was away, which was 8 s.
The front's window is the rate times a target delay, and the target followed a base that rises by 5 ms a second at light load. When every request suddenly took 65 ms, the
pacer saw a queue. It shrank the window, which lowered the rate, which shrank the window.

| Option | Verdict |
|---|---|
| Learn the base again once the window is at its least | Not built. It acts only after the collapse, and a remote owner's queue would pass for a path. |
| **The links tell the front the round trip to a majority** | They already tell paths from queues. The target, the least window and the backlog that counts as calm all grow with it. |

| A near site freezes, one run each | 8df9e75 | With the distance |
|---|---|---|
| 300,000 a second | 1.6 million of 3.6 failed, and it never settled | None failed. The longest wait was 1.47 s, and the backlog was gone after 3 s. |
| 100,000 a second: longest wait | 1,122 ms | 782 and 885 ms; 864 without the distance |
| All slots owned | within 1 s | within 1 to 1.5 s |

**500 ms is still missed.** A trace of each campaign gives the parts. Suspicion takes 30 ms. A slot that was not being written needs four trips, and served after 270 to 350 ms. A hot one needs six and a half,
of 75 ms each, and served after 480 to 570. Its first answers take one more. The last 200 ms go to the backlog, during which the one thread that steps the engine is busy for 55 ms in 60, with no single large item in its profile.
The next steps are still those above: a listing with the survey, and operations behind the sweep. [takeover.md](takeover.md) has both.

The trace also showed about 150 duels on each survivor. Idle slots that had waited for their turn were overdue at both, so a request started both at once. A request now restores the ranks.
That fix was checked in the simulator only. The quarter-trip wait has gone; see [failover.md](failover.md#a-member-that-suspects-late).
