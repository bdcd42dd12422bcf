# The 42 tuned mechanisms

## The problem

A model-written review of cc079a9 counted 42 mechanisms that had each been added for one symptom, some to offset others. The plan was to measure each alone on the
new engine, and to put five general ones in the place of about 25.

**They were not measured one by one.** Most were added for loads on separate machines or under saturation, and a comparison on a shared host
needs several runs of each. A mechanism was deleted where its cause had gone or a general one covered it. The others were kept on the
evidence of the journal entry that brought them in. So some of those may be idle now.

| Mechanisms | Now | Evidence |
|---|---|---|
| Naps, seats, roaming, time slices, huge pages for Go's heap, touching pages ahead, ballast, steps on other threads | One pool of workers; the table in an arena. A short kernel wait and plain pinning came back | [workers.md](workers.md), [table.md](table.md); deleted together |
| Trimming | Kept: an idle node gives Go's heap back | [memory.md](memory.md) |
| The slab for parts | The same arena | [table.md](table.md) |
| Prefetching | Kept, with a real prefetch instruction | [rounds.md](rounds.md) |
| High descriptors | Kept, beside the keeper | [failover.md](failover.md) |
| The client window and shedding | The window, which refuses early when a backlog stands | [early-refusal.md](early-refusal.md) |
| Dating held input | Unchanged | |
| Quotas of the front, the inbox, the router and receipts | One memory budget, and a deadline that travels with a forward | [memory.md](memory.md) |
| The compile ration | Deleted: scripts compile off the engine, and are metered | [interpreter.md](interpreter.md) |
| The step budget, the costly window, jams | Kept | [backlog.md](backlog.md) |
| Five rules for a saturated network | Kept, in `link`. A packet budget with AIMD was not built | [saturation.md](saturation.md) |
| Relays and tunnels | Kept, in `link` | [fan-in.md](fan-in.md) |
| Three silence limits, and "indispensable" | One detector with two steps | Below |
| Probation; slow, stalled and full disks | One `Health` in each frame, and one `Fit` | |
| Awaited slots first; ranks | Kept, in `elect` | [failover.md](failover.md) |
| Sparing members, pushing recent states, the repair window | Kept, in `repair` | [catch-up.md](catch-up.md) |
| Move pacing | Kept, in `rebalance` | [moves.md](moves.md) |
| Doubling the moves | Deleted. It answered a wrong diagnosis | [moves.md](moves.md) |
| Five paced scans | Each in its own package. One scheduler was not built | |
| The hot-slot balancer, heirs, the retry budget | Kept. Hedging came beside the client's patience, and did not replace it | [heirs.md](heirs.md), [hedging.md](hedging.md) |

## Seven that no test missed

A second model-written review, of 8df9e75, counted about 53 mechanisms, and switched seven off together without failing a test. Each now has a story in
`sim/elections_test.go` that was seen to fail without it, or has gone.

| Heuristic | Now | Without it |
|---|---|---|
| `Slowed`, which adds the standing queue to timers | Kept | In a failover on a full network, 59% of the reads fail, not about 28%. |
| Probation | Kept | A node that fails six times gets its slot back, and so fails over, six times and not once. |
| Pushing recent states | Kept | A member that missed 3 writes of 300 registers is sent 4,400 bytes, not under 1,500. |
| The limit on campaigns | Now a pace; see [failover.md](failover.md#the-pace-of-campaigns) | All of 101 idle slots are taken over beside the one that is awaited. The simulator has no cost of CPU, so the story counts them. |
| The quarter-trip wait | Replaced: a late member waits before it refuses | The takeover takes one more round trip. |
| The rank penalty for a member that is behind | Deleted | No story was found. It saved a fetch at most, and after a restart of all it cost every slot two ranks. |
| The gap for the mean delay | Kept off short paths; see [saturation.md](saturation.md) | |

Of two signals for "no majority", one is left ([cut-off.md](cut-off.md#one-signal-for-no-majority)), and so is one of two measures of a frame's delay. The bound on
a frame's own lateness serves both the deadlines of forwards and the exactness of dates, which used to go by the round trip.

**The count has hardly fallen.** Four were added in the same work, each with a story or a test: the rests of a failed search, brisk heartbeats only on busy links of a large cluster, the
distance in the front's window, and laps between maps. Ticking on the wall clock has only its [measurement](idle.md). `link.Set` has given the grid, the neighbourhood, jams and the vote
on the time their own state, but framing, tunnels and the failure detector still share one type.

## One failure detector

The three limits existed because calling a peer dead was dear: its answers were forgotten, and it had to be caught up in each of its slots. So the limit
was 150 ms where a takeover was wanted, and 450 ms where the peer was needed for a majority.

The cost and the decision are now apart. A *suspect* is still sent everything, and its next frame clears it, but its slots may be taken over if a majority
agrees. Only a peer that stays silent for 450 ms is *lost*. Suspicion can then come soon, and it adapts to the longest pause that the peer has come back from.
