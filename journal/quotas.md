# Seeing and limiting what each team uses

In a trial of ed15fc2 one user filled the memory, and another's `LEASE.ACQUIRE` got `OOM`. Neither status nor metrics said whose data it was.
A hot key was gone from the status four seconds after its load. [Admission](admission.md) and `rate=` already share the processors; this is about memory.
One design was built. The other options below were only argued.

## What a limit bounds

| Option | Why or why not |
|---|---|
| The sum over the cluster, gathered by the steward | It is what operators first think of. But what runs out is one node's memory, and one hash tag puts a whole prefix on five nodes. Among 1,000 nodes any useful sum is far more than one holds. The loop would also take seconds. |
| That sum, divided evenly among slots or owners | It needs no talk, but one collection or tag would be refused at a 16,384th or a fifth of the limit. |
| By user | A key would have to store who wrote it, and keys are shared. |
| **What the prefix takes on each node** | It bounds the thing that runs out, and reads like `--max-memory` and `rate=`. Members have counted already, so a failover changes nothing. The price is that a team's room changes with the number of nodes. |

The list is in the cluster map, not beside `users.acl`: it then works without credentials, and nodes cannot disagree for long.

## Counting

The table takes a record's size out before any change and puts the new one in after it. So accepts, catch-ups, drafts, moves and the load at a start all count, and none can be refused there.
The size is worked out from the state, not from its cells, which a compaction changes unseen. My first guess added an eighth for cells, and was 7 to 12% over the table's own figure for seven shapes of key.
A thirty-second is within 3%. On a running node a million counters came to 85.8 MB of the 88.2 in use, which has the slots' headers too.

A shard gathers its changes, and adds them to the node's atomic totals once a step. A prefix that stays in a changed list keeps its total. Only new ones are counted, 4,096 records a tick:
1.5 s for a million keys. A flood that began with that count ended 28% over its new limit of 16 MiB, against 1% on an empty cluster. So a node gets its list from the stored map before it loads, and a restart has no such gap.

## Refusing

A full node already runs an operation, looks at what it did, and undoes it. A prefix at its limit gives its registers the same level with another error, so scripts, transactions and collections needed no rules of their own. These did:

| What was wrong with the node's rule | Now |
|---|---|
| All keys of a slot were equally full, so a group gave its first key's reason. `MSET free 1 full:x 2` got `TRYAGAIN`, which clients repeat. | The first key without room gives the reason. |
| A twentieth past the limit, renewals with ids stop. One large value or a lowered limit takes a prefix there at once. | Only receipts raise a prefix's level further. A held lease is renewed as long as the node's own share for receipts allows, [unless others need the room](bugs/renewals-take-anothers-room.md). |
| A shorter string with an id, and a delete of an absent key with an id, are refused. Our packages give every write an id. | Both go on, as does a transaction that only frees other keys than its first. |
| Forwarders stop lending ids to a full node, but know nothing of prefixes. | A lent id's small receipt passes. |
| Collection judged a whole slot by one state of room, so keys that our clients had deleted stayed for the retry window. | It asks for each record that has receipts. |

A lease's waiting line is a key outside the prefix, which the same user may write. It counts with the lease, or it would be a way round the limit.

An owner sees only its own node. With five nodes and three replicas, a tag fills three, and the other two would go on writing to those. So a node at a limit tells its neighbours each second, by a call that costs nothing while none is.
Frames have no room for a bit for each prefix. At first nodes with the same slots did not tell each other, but an owner that is left out of large values has the same blind spot.

| 12 pipelined writers on three nodes, limit 16 MiB | Ended at |
|---|--:|
| New keys of 1 byte | 16.2 MiB |
| 4 KB onto one list | 16.8 |
| New keys of 10 KB | 18.1, 19.5 |
| New keys of 1 MB | 27.5, 28.5 |

## Cost

All on two cores of a busy machine, before and after 488d44d4, in turn. The noise is larger than any difference, so the last two rows have the new code's share of a profile of three nodes.

| | Before | No prefixes | 100 prefixes |
|---|--:|--:|--:|
| The rush, µs of CPU an operation | 59, 47, 66 | 48, 53, 62 | 59, 49, 72 |
| Adds to one key, the same | 4.4, 3.8, 4.6 | 3.5, 4.2, 4.6 | 4.2, 6.9, 4.2 |
| Five engines alone, spread adds, µs | 8.2, 10.1, 9.2 | 8.8, 9.0, 8.8 | 10.2, 10.4; one ran out of time |
| Profile of adds spread over a million keys | | 0.1% | 5.0% |
| Profile of adds to one key | | 0% | 0.2% |

Over half of that 5% was the binary search. Comparing the first eight bytes as a number then took a lookup among 100 from 86, 97 and 105 ns to 62, 70 and 76.

## Hot keys

Owners already sample each second's. A node keeps each minute's ten highest peaks, among which the hour's ten must be. Ranking by the hour's total would lose a short surge, which is what one looks for afterward.
`metrics.password` exists so that Prometheus can read no key, so `/metrics` now depends on who asks.

## Tests

In `TestOneTeamsFloodCostsAnotherNoLease` one user acquired about 175 leases without an error, and both kept one of 3 s, while the other got 28,000 refusals for its prefix and 140,000 for its rate. With the limit taken out, the eighth got `OOM`.
The test of restarts passed without the early list, since its few keys are counted in a tick, so that has a test of its own.

Of 23 ways to save the file, 19 read the same, and the other four get an error that names the cause: three invisible characters, and an empty file. Each line needs a limit or `none`, or `promo:=1GiB` would pass for a prefix.
