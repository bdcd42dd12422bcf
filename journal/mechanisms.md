# The 42 tuned mechanisms

## The problem

A model-written review of cc079a9 counted 42 mechanisms that had each been added for one symptom, some to offset others. The plan was to measure each alone on the
new engine, and to put five general ones in the place of about 25.

**They were not measured one by one.** Most were added for loads on separate machines or under saturation, and a comparison on a shared host
needs several runs of each. A mechanism was deleted where its cause had gone or a general one covered it. The others were kept on the
evidence of the journal entry that brought them in. So some of those may be idle now.

| Mechanisms | Now | Evidence |
|---|---|---|
| Naps, seats, roaming, time slices, huge pages for Go's heap, touching pages ahead, trimming, ballast, steps on other threads | One pool of workers; the table in an arena. A short kernel wait and plain pinning came back | [workers.md](workers.md), [table.md](table.md); deleted together |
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
| The hot-slot balancer, heirs, the retry budget | Kept; hedging replaced the client's patience | [heirs.md](heirs.md), [hedging.md](hedging.md) |

## One failure detector

The three limits existed because calling a peer dead was dear: its answers were forgotten, and it had to be caught up in each of its slots. So the limit
was 150 ms where a takeover was wanted, and 450 ms where the peer was needed for a majority.

The cost and the decision are now apart. A *suspect* is still sent everything, and its next frame clears it, but its slots may be taken over if a majority
agrees. Only a peer that stays silent for 450 ms is *lost*. Suspicion can then come soon, and it adapts to the longest pause that the peer has come back from.
