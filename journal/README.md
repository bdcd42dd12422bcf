# Journal

One file for each key decision: the problem, the options with their numbers, the choice and the wrong guesses. Figures are from
the commit and the day of each decision, mostly on a shared machine; [docs/](../docs) describes the present.

The baseline for comparisons is `v0.1.0` (7b7b6a5), the first complete system.

| File | Decision |
|---|---|
| [prior-work.md](prior-work.md) | What really limits earlier in-place Paxos |
| [protocol.md](protocol.md) | Heads and parts, cumulative answers, catch-up and trust |
| [storage.md](storage.md) | A moving window of packed commits, against fixed cells and bbolt |
| [receipts.md](receipts.md) | How a register remembers operation ids |
| [large-values.md](large-values.md) | Sending an edit and not the whole value |
| [scripts.md](scripts.md) | Lua's interpreters and limits |
| [resp.md](resp.md) | The Redis protocol for clients |
| [client-sockets.md](client-sockets.md) | Event loops that sleep in Go's poller |
| [peer-links.md](peer-links.md) | Links between nodes, and which goroutine drives the core |
| [scheduling.md](scheduling.md) | Where the tail of latency comes from, and the profile |
| [pauses.md](pauses.md) | Collections, and the slow seconds of a long rush |
| [failover.md](failover.md) | The delays after a kill: memory, descriptors and campaigns |
| [heirs.md](heirs.md) | Keeping hot slots spread through a failure and a return |
| [overload.md](overload.md) | Pacing, shedding and the one-second deadline |
| [backlog.md](backlog.md) | Bounding an owner's steps, so that overload causes no failovers |
| [timing.md](timing.md) | Late replies, slow refusals and one slow disk |
| [placement.md](placement.md) | Which nodes hold a slot |
| [cluster-map.md](cluster-map.md) | How nodes learn the placement, with no master |
| [scale.md](scale.md) | What broke on separate machines, and where clients retry |
| [saturation.md](saturation.md) | Pacing frames, so that a full network does not stop the cluster |
| [fan-in.md](fan-in.md) | Tunnels through relays, for a thousand forwarders |
| [moves.md](moves.md) | The pace of moves, joining and full disks |
| [catch-up.md](catch-up.md) | Paged copies of large registers, and restarts under load |
| [client.md](client.md) | The Go client's lanes and retries; export and import |
| [update.md](update.md) | Compare-and-swap under contention |
| [simulator.md](simulator.md) | Storms and scenes, and what they found |
| [fault-checking.md](fault-checking.md) | Checking the promises from outside |
| [assumptions.md](assumptions.md) | What the code assumes of each library, checked against its source |
| [load-generator.md](load-generator.md) | Making the load, and being fair to other systems |
