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
