# Leads from the testers of the fixes to takeovers, room and clients

Testers, which were models, saw each of these once or by reading. None has a script, and none was traced.

| Lead | Evidence |
|---|---|
| An export of a full node failed, aloud, under heavy writes of 700 KB | Seen once |
| An outgrown removal left a node at 100% of its memory, while clients also filled the cluster | Seen once, with no control |
| In 30 of 80 failovers beside a slow catch-up, no transaction was confirmed within 2.5 s | One run |
| A script that names several leases may hold up their renewals behind a release that waits with a flood | By reading |
| A new prefix of 40,000 keys silenced a subscriber's other key for 20 s, and its error came after 9 s | Once each in Python and go-redis |
| Subscribes and unsubscribes that node-redis did not await lost or kept a listener | 5 of 400 rounds. [Since mended](node-redis-loses-a-listener.md). |
| Scaling to 0 first gets past the chart's guard against shrinking | By reading |
| With 3% loss on all links, 4 of 73,800 writes got `UNKNOWN`, and 1 of 75,700 on f835d525 | One run each |
| The simulator's slots start at low epochs and seqs, which hid [a panic](early-mark-stops-a-node-from-starting.md) | By reading |
| A disk of 48 MB with 24 MB of hashes stayed behind in 12 slots, 90 s after the load | Seen once, and not in five more runs |
| With three exports of a busy tag at once, at 85% of the memory, some gave up aloud | 2 of 10 |
| An import waits 5 s for each batch that has an overdue key | By reading |
| Only `resume` passes over a hung disk; `recover` does not | By reading |
| Each shard is given all the room to fork, so many together might overrun a disk's cushion | By reading |
