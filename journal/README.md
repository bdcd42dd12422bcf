# Journal

One file for each key decision: the problem, the options with their numbers, the choice and the wrong guesses. Figures and paths are from
the commit and the day of each decision, and figures mostly from a shared machine; [docs/](../docs) describes the present.

The baselines for comparisons are the releases: `v0.1.0` (7b7b6a5), cc079a9, which was the last before the engine was rebuilt, 8df9e75, 80ced39, ed15fc2, f835d525 and 8cf0c54d.
For the rebuild, start with [core.md](core.md), [rounds.md](rounds.md) and [workers.md](workers.md). For what came after 8df9e75, start with [copies.md](copies.md), [rush.md](rush.md) and [shards.md](shards.md). For what came after ed15fc2, start with [links.md](links.md), [collections.md](collections.md) and [transactions.md](transactions.md).

[bugs/](bugs/README.md) has one file for each bug that was found after 80ced39, and lists them all. [One table](bugs/index.md) has the state of each that was known or found at release 8. [cost-of-fixes.md](cost-of-fixes.md) times the fixes.

## Consensus

| File | Decision | Replaced, in whole or part, by |
|---|---|---|
| [prior-work.md](prior-work.md) | What really limits earlier in-place Paxos | |
| [protocol.md](protocol.md) | Heads and parts, cumulative answers, catch-up and trust | [rounds.md](rounds.md), [former-members.md](former-members.md), [reboots.md](reboots.md) |
| [core.md](core.md) | Splitting consensus from the engine around it | |
| [splitting-the-executor.md](splitting-the-executor.md) | Scans, watches and tidying as packages, and assertions on seals and dispatches | |
| [rounds.md](rounds.md) | The unit of a round, and what a spread write costs | |
| [former-members.md](former-members.md) | Only witnesses count in a takeover, and the whole cluster decides the rest | |
| [reboots.md](reboots.md) | How many members must be back after a power cut | |
| [absences.md](absences.md) | Outlasting a reboot while two of five members are away | [reboots.md](reboots.md) |
| [repair.md](repair.md) | Rebuilding copies that are of no use, whatever the reason | |
| [refusals.md](refusals.md) | Refusing a slot that is down, without holding up the others | [cut-off.md](cut-off.md) |
| [copies.md](copies.md) | The split brain of a disk and its copy | |
| [shards.md](shards.md) | Several engines in a node, and when to use them | [links.md](links.md) |
| [links.md](links.md) | One hub for the links of a node, and a shard for each core | |
| [credit.md](credit.md) | Pacing the work that no request awaits by what a link drains | |
| [late-owners.md](late-owners.md) | One rule for nodes that answer late, and patience on a crowded machine | |
| [spread.md](spread.md) | The cost of a spread write: pages, not cache lines | |
| [cohorts.md](cohorts.md) | Counting answers once for many slots, and confirming reads by a poll | |
| [engine-cost.md](engine-cost.md) | Small gains in the engine, the carry of little data, and what gained nothing | |
| [straight-path.md](straight-path.md) | What a plain read and write cost at the peak, a tenth taken off, and why not half | |
| [bursts.md](bursts.md) | Why a prefetch stalls, fetching in bursts, and a shard for each worker | |
| [long-steps.md](long-steps.md) | What makes one step long in a steady load: pages, compaction and the table of lanes | |
| [spreading.md](spreading.md) | Moving the slots into their shards with no copy and no takeover | [links.md](links.md) |
| [catch-up.md](catch-up.md) | Paged copies of large registers, and restarts under load | |

## Registers and commands

| File | Decision | Replaced, in whole or part, by |
|---|---|---|
| [receipts.md](receipts.md) | How a register stores and finds operation ids | [acknowledgements.md](acknowledgements.md) |
| [acknowledgements.md](acknowledgements.md) | Receipts that do not grow with the rate | |
| [lent-ids.md](lent-ids.md) | Ids for forwarded writes that have none | |
| [order.md](order.md) | A connection's order, whatever owners and links do | |
| [stock-pipelines.md](stock-pipelines.md) | Winning back what the fixes cost stock clients | |
| [chained-ids.md](chained-ids.md) | No pipelined write behind a read that failed | |
| [lane.md](lane.md) | Keeping large messages from holding up small ones | |
| [large-values.md](large-values.md) | Sending an edit and not the whole value | |
| [runs.md](runs.md) | A connection's run of writes to one key as one request | |
| [time.md](time.md) | Leases and expiries through restarts and wrong clocks | [expiry.md](expiry.md) |
| [expiry.md](expiry.md) | An expiry that never changes, one question for a slot, and the head of format 6 | |
| [scripts.md](scripts.md) | Scripts on gopher-lua | [interpreter.md](interpreter.md) |
| [interpreter.md](interpreter.md) | A Lua interpreter of our own | |
| [undeclared-keys.md](undeclared-keys.md) | Keys that a script builds: their rights and their order | |
| [long-scripts.md](long-scripts.md) | Scripts in slices, and operations that take several steps | |
| [loaded-scripts.md](loaded-scripts.md) | One register for the scripts that every node must know | |
| [watches.md](watches.md) | Watching many keys on one connection | [standing-watches.md](standing-watches.md) |
| [standing-watches.md](standing-watches.md) | A watch on an idle key costs nothing by itself | |
| [channels.md](channels.md) | Messages in a register that lasts while somebody listens | |
| [pops.md](pops.md) | Blocking pops that wait at their node, and take turns | |
| [listed-scripts.md](listed-scripts.md) | Users that write only through listed scripts | |
| [prefixes.md](prefixes.md) | Following all keys with a prefix, without a log | [subscribing-in-an-outage.md](subscribing-in-an-outage.md) |
| [subscribing-in-an-outage.md](subscribing-in-an-outage.md) | Ending a new subscription as a standing one ends, so that libraries come back | |
| [collections.md](collections.md) | Hashes, sets, sorted sets and lists as one sorted map, cut into leaves | [large-collections.md](large-collections.md) |
| [large-collections.md](large-collections.md) | Collections of 64 MiB, and a promo with a million riders | |
| [many-keys.md](many-keys.md) | `MGET` and `DEL` across slots, as a pipeline inside one command | |
| [transactions.md](transactions.md) | Several keys at once: undos that count their pieces, bound keys, and cuts for backups | |
| [moved.md](moved.md) | When a node says `MOVED`, so that stock clients find nodes again | |
| [cluster-port.md](cluster-port.md) | Each key once from `SCAN` and `DBSIZE`, for plain and cluster clients | |
| [redis-tools.md](redis-tools.md) | What `INFO` and `SLOWLOG` say, and what that may cost | |
| [front-packages.md](front-packages.md) | Moving the commands that name no register off the path of requests | |
| [session-state.md](session-state.md) | One stage, one blocker and a transaction's own type, in place of a session's flags | |
| [recipes.md](recipes.md) | A line for leases, a promo, and a shift's end | |

## Memory and disk

| File | Decision | Replaced, in whole or part, by |
|---|---|---|
| [table.md](table.md) | An arena and an ordered hash index | |
| [reserving.md](reserving.md) | Finding memory and disk for a large write before it runs | |
| [memory.md](memory.md) | One memory budget, and who refuses when it is spent | |
| [storage.md](storage.md) | A moving window of packed commits, against fixed cells and bbolt | [carry.md](carry.md), [full-disk.md](full-disk.md) |
| [carry.md](carry.md) | Writing fewer unchanged states again | [nine-million.md](nine-million.md) |
| [nine-million.md](nine-million.md) | Why medium values gave seconds of waiting; a lag that follows what it saves | |
| [upkeep.md](upkeep.md) | Collection that writes pay for | |
| [chores.md](chores.md) | Old receipts wait for their key's next write while the node is busy | |
| [inline-undos.md](inline-undos.md) | Small undos beside the head, which cost no write to drop | |
| [start-up.md](start-up.md) | Loading a file stripe by stripe | |
| [ten-times-the-data.md](ten-times-the-data.md) | Counts, scans, backups and restarts at a hundred million keys | |
| [full-disk.md](full-disk.md) | The room that lets deletes work on a full disk | |
| [reverts.md](reverts.md) | Noticing a virtual machine that is put back with its memory | |
| [old-copies.md](old-copies.md) | What a disk can show of being an old copy | |

## Threads, latency and overload

| File | Decision | Replaced, in whole or part, by |
|---|---|---|
| [workers.md](workers.md) | A pool of workers, and which of them drives the engine | |
| [rush.md](rush.md) | What each change took off the rush's tail, and its roofline | |
| [pair.md](pair.md) | On two cores one worker reads and the other writes; what else was tried for the cost of an operation | |
| [commits.md](commits.md) | Who submits a commit | |
| [other-loads.md](other-loads.md) | Long keys, larger values, leases, the Go client and a slow sync | |
| [idle.md](idle.md) | What an idle node costs | [fleet.md](fleet.md) |
| [client-sockets.md](client-sockets.md) | Event loops that sleep in Go's poller | [workers.md](workers.md) |
| [peer-links.md](peer-links.md) | Links between nodes, and which goroutine drives the core | [workers.md](workers.md) |
| [scheduling.md](scheduling.md) | Where the tail of latency comes from, and the profile | [workers.md](workers.md) |
| [pauses.md](pauses.md) | Collections, and the slow seconds of a long rush | [table.md](table.md), [workers.md](workers.md) |
| [relief.md](relief.md) | An overloaded node gives a part of its slots to members with time to spare, and takes them back calmly | |
| [slow-peers.md](slow-peers.md) | Admission tells a slow peer from a queue of its own | |
| [admission.md](admission.md) | One rule for whether a request runs, waits or is refused; shares for users and connections | |
| [crowds.md](crowds.md) | Thousands of clients that reconnect at once | |
| [early-refusal.md](early-refusal.md) | Refusing early, crowds of handshakes, and a clean stop | [admission.md](admission.md), [crowds.md](crowds.md) |
| [overload.md](overload.md) | Pacing, shedding and the one-second deadline | [early-refusal.md](early-refusal.md) |
| [backlog.md](backlog.md) | Bounding an owner's steps, so that overload causes no failovers | [interpreter.md](interpreter.md), [early-refusal.md](early-refusal.md) |
| [mechanisms.md](mechanisms.md) | Each heuristic, and the test that fails without it; one failure detector | |
| [timers-8df9e75.md](timers-8df9e75.md) | The engine's thresholds at that release | |
| [datagram-client.md](datagram-client.md) | The Go client's datagrams, and how it tells blocked UDP from a silent node | |
| [where-the-time-goes.md](where-the-time-goes.md) | The peak's milliseconds and cores, on fifteen servers and on one; going wide by load | [three-cores.md](three-cores.md) |
| [three-cores.md](three-cores.md) | The peak on three cores a node: level survivors, a shorter failover, and why a call costs only a tenth less | |
| [short-turns.md](short-turns.md) | A busy driver passes its results on in mid-round; no garbage for each packet | |
| [datagrams.md](datagrams.md) | Lone calls as sealed datagrams, each taken at most once | |
| [floods-by-tcp.md](floods-by-tcp.md) | Floods and backlogs on thousands of connections: turns for users, stale piles, and equal waits | |
| [shedding.md](shedding.md) | Overload by datagram: a line for each user, the share to hold back, and hasty repeats | |
| [datagrams-review.md](datagrams-review.md) | A review of their cryptography, and their fault runs | |

## Failover and the network

| File | Decision | Replaced, in whole or part, by |
|---|---|---|
| [failover.md](failover.md) | The wait after a kill or a freeze | [takeover.md](takeover.md) |
| [vouching.md](vouching.md) | Serving a slot whose majority needs a member that is behind | |
| [takeover.md](takeover.md) | Fewer round trips in a takeover | [crews.md](crews.md) |
| [crews.md](crews.md) | Slots that share members and an owner: one pre-vote, no survey, the thaw and large joins | [fleet.md](fleet.md) |
| [fleet.md](fleet.md) | Up to 300 nodes on one machine: resting links, probes, convoys, Go's monitor thread, a cheaper first sweep and a lost zone's shares | |
| [heirs.md](heirs.md) | Keeping hot slots spread through a failure and a return | [zone-loss.md](zone-loss.md) |
| [zone-loss.md](zone-loss.md) | Sharing a zone's slots evenly, in few runs | |
| [timing.md](timing.md) | Late replies, slow refusals and one slow disk | [mechanisms.md](mechanisms.md), [cut-off.md](cut-off.md) |
| [cut-off.md](cut-off.md) | Quick refusals without a majority, and partial partitions | |
| [late-replies.md](late-replies.md) | Where late replies and slow refusals spent their time, and when a peer is stale | |
| [saturation.md](saturation.md) | Pacing frames, so that a full network does not stop the cluster | |
| [fan-in.md](fan-in.md) | Tunnels through relays, for a thousand forwarders | |
| [data-centres.md](data-centres.md) | Owners by the distances between sites | |

## Running a cluster

| File | Decision | Replaced, in whole or part, by |
|---|---|---|
| [placement.md](placement.md) | Which nodes hold a slot | |
| [cluster-map.md](cluster-map.md) | How nodes learn the placement, with no master | |
| [moves.md](moves.md) | The pace of moves, joining and full disks | [crews.md](crews.md) |
| [reserve.md](reserve.md) | One price and one reserve at a disk's brim, and why grants on the wire were not built | |
| [room.md](room.md) | Holding slots back until there is room, and how far a repair may go | |
| [scale.md](scale.md) | What broke on separate machines, and where clients retry | |
| [machines.md](machines.md) | The peak on separate machines, and its waits against bare round trips | |
| [fleet-on-machines.md](fleet-on-machines.md) | The peak through a zone's loss on fifteen servers, 1,000 nodes under the rush, and what a datagram client may do among so many | |
| [fleet-at-release-9.md](fleet-at-release-9.md) | The peak on fifteen servers beside release 8, and why calls still wait over 250 ms at a zone's loss | |
| [readiness.md](readiness.md) | What `/readyz` means, and what the status blames | |
| [credentials.md](credentials.md) | Changing passwords and certificates while a node runs | |
| [users.md](users.md) | Users, and rights by key | |
| [quotas.md](quotas.md) | Counting and limiting memory by key prefix, and the last hour's hot keys | |
| [replicas.md](replicas.md) | Changing the replicas and the retry window, and when old disks need the operator's word | |
| [absent-nodes.md](absent-nodes.md) | What needs every node's answer, and how a finish and a permit do without some | |
| [upgrades.md](upgrades.md) | Upgrading one node at a time, with a way back | |
| [dropping-protocols.md](dropping-protocols.md) | Running only beside the last release, and raising older clusters once all their nodes are back | Raising by a majority, which left a lost write |
| [speaking-only-to-7.md](speaking-only-to-7.md) | Running only beside release 7, and one format 8 for all that is new | |
| [import.md](import.md) | The ids and versions that an import must shut out, also for one prefix; its speed | [ten-times-the-data.md](ten-times-the-data.md) |
| [from-redis.md](from-redis.md) | Copying a running Redis: how to read, resume and miss no key | |
| [scheduled-backups.md](scheduled-backups.md) | One process for schedule, retention and age, and six ways to lose the last good backup | |
| [chart.md](chart.md) | A Helm chart that founds once | |

## Clients

| File | Decision | Replaced, in whole or part, by |
|---|---|---|
| [resp.md](resp.md) | The Redis protocol for clients | |
| [client.md](client.md) | The Go client's lanes and retries; export and import | [acknowledgements.md](acknowledgements.md), [hedging.md](hedging.md) |
| [batches.md](batches.md) | The Go client's call for many operations | |
| [hedging.md](hedging.md) | Hedging past a silent node | |
| [detours.md](detours.md) | Going round an owner that is behind | [weights.md](weights.md) |
| [weights.md](weights.md) | Spreading a hot slot's sockets over its members, and news that travels with calls | |
| [update.md](update.md) | Compare-and-swap under contention | |
| [stock-clients.md](stock-clients.md) | Errors, `WATCH` and the packages for Redis clients | |
| [once-examples.md](once-examples.md) | A class to copy for Java, .NET, Ruby and PHP, and no proxy | |
| [line.md](line.md) | A lease's waiting line, kept by its owner and shared with earlier clients | |
| [several-keys.md](several-keys.md) | Commands, transactions and scripts on the keys of one slot, from the parser to the clients | |
| [many-keys-in-clients.md](many-keys-in-clients.md) | How the clients learn commands, and delete many keys once | |
| [agent.md](agent.md) | One engine for the Go client, the go-redis package and the agent; Java | |
| [choosing-a-node.md](choosing-a-node.md) | Dead, silent and unknown nodes, and the cases that the engine had been spared | |
| [recovery-budget.md](recovery-budget.md) | One budget for the Go engine's repeats, probes and new connections | |
| [ending-a-bar.md](ending-a-bar.md) | When the agent lets writes follow a failed read again | |
| [renewals-have-their-own-path.md](renewals-have-their-own-path.md) | Renewing leases on connections that the program does not use | |
| [thin-packages.md](thin-packages.md) | Keeping Python and JavaScript off the engine, and widening their libraries | |
| [leaving-a-cut-off-node.md](leaving-a-cut-off-node.md) | Sending stock cluster clients away from a node that is cut off | |
| [client-specification.md](client-specification.md) | One specification and one suite for all clients | |

## Checking and measuring

| File | Decision | Replaced, in whole or part, by |
|---|---|---|
| [simulator.md](simulator.md) | Storms and scenes, and what they found | |
| [exhaustive-search.md](exhaustive-search.md) | Searching the takeover rules exhaustively | |
| [guards.md](guards.md) | Tests that notice a deleted safety rule, and faults found by reading | |
| [fault-checking.md](fault-checking.md) | Checking the promises from outside | |
| [chaos-features.md](chaos-features.md) | Fault runs with full memory, bound keys, followers, rights, `configure` and restores | |
| [check-links.md](check-links.md) | A tester's check of the hub, the shards and the upgrade from ed15fc2 | |
| [check-clients.md](check-clients.md) | A tester's check of many keys, the cluster port and the clients | |
| [check-time.md](check-time.md) | A check of expiries, reverts and the retry window on real processes | |
| [check-room.md](check-room.md) | A check of held slots, collection and the start-up on real processes | |
| [check-core.md](check-core.md) | A check of polls, crews, lanes and the bench on real processes | |
| [check-transactions.md](check-transactions.md) | A check of transactions, bound keys, vouching, large collections and prefixes on real processes | |
| [check-fleet.md](check-fleet.md) | A check of takeovers, catch-ups, `configure` and the finish on real processes | |
| [check-api.md](check-api.md) | A check of `MOVED`, collections and rates on real processes | |
| [check-ops.md](check-ops.md) | A check of imports, backups, waiting lines and prefixes' limits on real processes | |
| [check-release.md](check-release.md) | The check of every promise before the release | |
| [check-scripts-8.md](check-scripts-8.md) | The testers' scripts, old formats, the upgrade and the ways to install, before release 8 | |
| [changed-tests.md](changed-tests.md) | A second reading of changed tests, new code and the shortened manual | |
| [shaking-tests.md](shaking-tests.md) | How tests that depend on speed or luck were found | |
| [assumptions.md](assumptions.md) | What the code assumes of each library, checked against its source | [interpreter.md](interpreter.md) |
| [sparing.md](sparing.md) | What clients that do not route cost; fewer turns where nodes share too few CPUs | |
| [headroom.md](headroom.md) | What a core of a busy machine is worth, and the roofline of a lone request | |
| [thaw.md](thaw.md) | A zone's return at the peak: catch-up in spare time, paced hand-overs, short routes and spinning locks | |
| [after-the-thaw.md](after-the-thaw.md) | What made calls late while slots went back, and in a growth: joins of pages, the hottest slot, the steward and wrong routes | |
| [garbage.md](garbage.md) | What a node allocates at the peak, and a table of lanes that grows without garbage | |
| [stalls.md](stalls.md) | Which events make the peak's calls late, and the stall that a false suspicion caused after a thaw | |
| [driver-apart.md](driver-apart.md) | A core for the engine alone, when all workers step, and how many shards a small node has | |
| [turns.md](turns.md) | Why the hub slowed the rush, stepping beside a stalled round, and the limit of spread writes | |
| [hands.md](hands.md) | A tenth more from a full node: sockets served in phases, ACKs under a backlog, and a yield that needs no second thread | |
| [load-generator.md](load-generator.md) | Making the load, and being fair to other systems | |
| [figures.md](figures.md) | How the published figures were taken, and the earlier ones | |
| [figures-8df9e75.md](figures-8df9e75.md) | The figures of that release | |
| [beside-release-5.md](beside-release-5.md) | Release 6 timed beside release 5, and 7 beside 6 | |
| [manual.md](manual.md) | A manual for newcomers, one meaning for each word, and pages that are tests | |
| [newcomer.md](newcomer.md) | Where a model that was new to regrid stumbled in the manual | |
