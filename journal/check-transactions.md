# A check of transactions, bound keys, vouching and prefixes

By a model that wrote none of the code, on builds from 60527510 to 3b114eb4. Three to six real nodes shared four cores, often with another cluster. The recorder and checker were its own, and are not in the repository.

## Method

| Load | Check | A planted fault that it caught |
|---|---|---|
| Six counters in strings, a hash and a sorted set, under `MULTI`, scripts, `WATCH`, stamps, pipelines and single commands, with and without ids | Each count orders its key's operations. Those orders and real time must form no cycle, no count may be missing or doubled, and the sums must balance. | A caller that splits its transactions |
| Random transactions on 15 keys of all types, each of which also counts | Replayed on Valkey by that count. Each read must match at some count within its time. | A stray delete |
| Leases of 20 ms to 1.5 s, with `BOUND`, `IFLEASE` and renames | No key or write outlives its lease, and nothing ends early. | `IFLEASE` in place of `BOUND` |
| One script that writes 800 KB to 4, 40 or 400 keys | All keys have the same number, which never falls. | A server that takes nothing back |
| Moves between collections of 100,000 members | None is lost or doubled. | None planted |
| Subscribers to six prefixes, beside deletes, expiries, renames and bound keys | Numbers rise, first states are fresh, and the last state comes within 5 s. | None planted |

Exports ran during the faults. Each was imported into a new cluster, and checked as a read of that time.

## Tearing is hard to cause

**Kills and narrow links never tore a transaction.** The server that takes nothing back passed 13 such faults, under writes of up to 900 KB. So a fault run of that kind says nothing of take-backs. This order did tear, in the first run:

1. Kill a member, rewrite 150,000 keys of the slot, and start it again.
2. After 0.1 to 0.2 s kill the other member, so that the owner needs [vouches](vouching.md).
3. After 0.1 to 0.3 s kill the owner, and start that other member.

`regrid chaos` has since gained the fault `torn-transaction`, on the same idea. Members miss the filling of one long list, return, and become the owner's only majority. A transaction then adds to a short list and the long one. They vouch for the first at once, and lack the second when the owner is killed.

| What keeps them behind | Keys taken back, on three nodes; on five |
|---|---|
| A string of 1 MB, over 2 Mbit/s | 0 in 3 faults. Probably the slot's later mail waits behind that one parcel. |
| A list of 8 MiB, over 20 Mbit/s | 1 in 4; 0 in 4. Mostly no write went through at all. |
| The same without a cut, by the narrow link alone | 0 in 3; 0 in 3 |
| **A list of 16 MiB, and a round trip of 20 ms for each page** | 4 in 6; 7 in 6, some of them from the tellers' transfers |

With the take-back switched off in `bundle.TakeOver`, the run reported a torn transaction within two faults on three nodes, and within three on five. With it, those twelve faults had no breach.

## What held

Sixteen runs had 1.09 million answers and 163 faults, and **no answer was wrong**. Owners took 335 keys back, and began to vouch 317 times, in the runs whose build logged that.
1,428 writes were settled after doubt, 29,005 repeats gave the first reply, and 19 exports were whole. Subscribers got 4.1 million messages.

The faults were kills of one, two and all nodes, freezes, cuts, lost packets, lost markers, old and empty disks, joins and removals, full memory and full disks.
One run swapped nodes between ed15fc2 and this release, and then finished the upgrade beside a frozen node. An earlier run of that kind was void: the checker took an old node's refusals for results.

| Also | Result |
|---|---|
| Growth | After a run on 300 tags, and deletes of all keys, each node was back at 16,385 records and no receipts. |
| The packages, in ten modes of four libraries, through 18 kills and freezes | 18,272 transactions, each applied once, and no error. node-redis's cluster client ran no `WATCH`. |
| 36,000 random commands of a user with four kinds of rights in one slot | Nothing was shown or changed beyond them. |
| A set and a sorted set of 1.28 million members | An import that was killed left a set that refused commands, and that exports left out. The next import was whole, through two kills. |
| [Old expiries](expiry.md) on full nodes: a power cut, the finish, and then a step of two hours | 20 of 20 keys were overdue. At 664a11cf all 20 ended an hour early. |
| [Release 4](dropping-protocols.md): an original starts on this release, after its copy has saved a write | Nothing was served and `resume` refused, until the node with the write was back. |
| The clients' case `failure-is-final` | It fails in all 11 modes without 551dcb92, and passes with it. |
| Stock cluster clients that scan and count through kills, restarts, freezes and a join | redis-py, node-redis and go-redis got all 300 keys once, or an error. |

## Finds

- An idle stock ioredis [scanned no keys, and got no error](bugs/cluster-clients-find-no-keys.md#what-no-fix-can-mend), where the manual promised one. That is not mended, and is now a stated limit.
- [A node that waits for an old cluster blamed its disk](bugs/waiting-node-blames-its-disk.md). Mended.
- A node without a map answered `PSUBSCRIBE` with the advice to finish the upgrade. It now says `CLUSTERDOWN`.

These break no promise:

- Before the finish, several keys at a new node with an old owner get `TRYAGAIN`, which clients repeat, and not the final error.
- A transaction that deletes two collections of 1.28 million members runs out of steps. One of a million does not.
- An `MSET` of 1,000 values of 400 bytes took 25 to 40 ms, and as many pipelined `SET`s 12. With ten in flight on full nodes, a quarter got `TRYAGAIN` or `UNKNOWN`. With room, 1 of 540 did.

## Changed tests

These were read, and are as strict as before: the conversion of old expiries, `saved_error`, `upgradeAndGoBack`, the front's tests of `MGET`, `WATCH`'s wait and routes, the sweepers, the reboot beside a thin link, and the count of sweeps.
The test of an owner that loses packets keeps its limit only for even loss. For random loss it now allows 10 s, and 3 s on average, but on 24 seeds where one had been lucky.

## Not checked

Real power cuts that drop unsynced writes, wrong clocks under transactions, a change of the replicas, the packages' own following of prefixes, and a prefix at its limit of keys.
