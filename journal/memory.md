# One memory budget

## The problem

Nothing bounded a node's values. Under a cap, all replicas of a cluster died at about the same write, and again when they loaded their files, so there
was no way left to delete anything. Receipts and each queue had fixed limits that added up to about 2 GB whatever the machine.

## What is counted

| Option | Verdict |
|---|---|
| Watch the process's resident size | It lags, includes garbage, does not fall at a delete, and cannot be simulated. |
| **Count the table's cells, and give each queue a fixed share** | Exact and deterministic. It wastes the queues' shares while they are empty, so a node of 1 GiB holds 476 MiB of data. |

The second needs everything else that can grow to be bounded. Two such things turned up. An owner kept each edited value put together beside its parts, which could
double their memory merely by reads; those are now a cache of limited size. And each of 256 working copies kept a buffer of the largest value that it had seen: with
a budget of 177 MiB, writes of 1 MiB took nodes to 180. They now borrow buffers from a pool.

## Who refuses

An acceptor that refused accepts when full could take a slot's majority away, and with it the deletes that would make room. So, as for a full disk, a node
says in each frame that it is full, and the owner refuses operations that grow. Accepts that have just been proposed are always taken.

For a disk, a majority with room is enough, since something else may have filled it. For memory that rule would let the full members fall behind for good, and the next
failure would leave slots that no majority can hold. So one full member stops growth in its slots. A node that was away, or is given slots, can still be offered more than fits.
From a seventh over the limit it refuses growth from catch-ups and takeovers. The owner tries again every 5 s, because a catch-up also brings the deletions.

## What failed

- **Large values outran the limit.** They went to a bare majority first, so each node saw only part of the data, and said that it had room. With three nodes,
  all ended at 114% with 45 slots degraded for good. Growth now goes to all members, and only rewrites are spared.
- **Go's limit was set from what the table had mapped**, once a second. A flood of 1 MB values took nodes with a budget of 256 MiB to 320 to 337. Leaving room for what
  the table may map in the next second gave 257 to 274, and counting the executable 240 to 255.
- **Under `ulimit -v` a node of a build with cgo died** with most of its budget unused. The likely cause: each of its threads adds 72 MB of addresses, for a stack
  and a heap of the C library. The default now allows for the threads to come, and such nodes have survived since.

## Left at that time

Connections' own memory and the owner's indexes of receipts were bounded, but not by the budget. Deletes and renewals with single-use ids still added receipts when
the memory was full, since refusing those would end leases and block the way back.

## One ceiling (27b3e7f)

What was left above was a fault. Renewals under UUIDs, and the Go client's deletes of absent keys, took nodes past their budget until all replicas died and could
not load again. The same renewals used up a full disk's reserve. Each exemption was bounded for one register, and none for the node.

| Option | Verdict |
|---|---|
| Mend each exemption | There were more doors than the two found: a set that expires at once, a set and a delete in one transaction, `EXPIRE` on every key, `REG.RAISEFLOOR`, splices on a full disk. So an operation is now run, judged by what it has done, and undone if need be. |
| No exemptions | A full node would end every lease, and our own clients, which put an id on every write, could delete nothing. |
| One band above the limit for all of them | Renewals fill it and keep it full, which shuts out the deletes. |
| Charge each record in advance for its delete's receipt | Always enough, but it costs a third of the capacity for small registers. |
| At the ceiling, delete with no receipt and raise the horizon | A retry could not learn the outcome, and the slot's horizon would then refuse others' ids. |
| **A twentieth for renewals and lanes, another for deletes, and then a ceiling** | Two more flags in a frame. The previous release ignores them, so the ceiling holds in the slots that upgraded nodes own. |

Only the last was built. It lies at 110% of the limit, and the brim at 114%; the gap is for writes that are under way when a node says that it is there.

- **The first rule took only the total.** But values alone can be over the ceiling, after a start with a lower limit. Nothing would then age out, and no small key could
  ever be deleted with an id. So the ceiling also needs receipts to hold their twentieth.
- **The disk's limit comes from the store**: the live data for which the file, as large as it got, lacks its reserve. Noting the live data when the disk filled would have
  been simpler, but each restart would have raised it by a tenth.
- **The cluster map could not grow on a full node**, though adding nodes is the advice for one. It is now outside the rule. That was found by reading.
- **The owner's index of receipts** takes over half as much as single-use receipts do, and now counts as used (d281d9a).
- **Half-sent commands** outran the goroutine that evicts, which looks at every connection for each one that it closes. At 1.5 times their limit, a connection that grows
  beyond an equal share now closes itself (e3145e9).
- **One register's receipts** could pass the 32 bits in which a state counts them, which made it `DAMAGED`. They now stop at 1 GiB, or 2 with deletes, and a head
  that says more is read all the same. The other stored lengths were read through, and each has a lower limit in front of it.

| Three nodes, single runs | Used of the limit | Peak resident of the budget |
|---|---|---|
| 2 million deletes of absent keys | 25 of 25 MiB | 97 of 128 MiB |
| Renewals under UUIDs, for 100 s | 26 of 25 MiB | 111 of 128 MiB |
| One node, 10,000 idle connections and 2,000 half-sent megabytes, five runs | | 125 to 130 of 256 MiB |

On disks of 24 MB, renewals are refused after 14,466, and reads and deletes go on. `TestNoCommandPassesTheCeiling` sends every write with seven forms of id, for memory and
for the disk, restarts all nodes and deletes. With the levels above Full taken out, 11 of its 86 floods fail.

Still outside then: [connections' own memory](#connections), and [a full disk in a minority](full-disk.md#a-full-disk-in-a-minority).

The price with room to spare, in `BenchmarkCold` against 8df9e75 and with all else that changed in `register` meanwhile: an addition takes 265 to 269 ns, against 243 to 315, and a read 88 to 95, against 84 to 108.

## Connections

| One node with `--max-memory 128MiB`, 64 MiB at rest; single runs | Peak before | After |
|---|--:|---|
| 18,000 plain connections | 73 MiB | |
| 8,000 with TLS | 99 MiB | 89 MiB; 2,709 refused |
| The same, after one command of 100 KB each | **369 MiB** | 92 MiB; 7,335 refused or closed |

`crypto/tls` keeps the buffer of the longest record for good. So a connection counts 1 KiB, or with TLS 6 KiB and three times its longest record.

| Option | Verdict |
|---|---|
| Lower `--max-clients` to fit a fixed share | At the worst case of 54 KiB, 40,000 TLS clients would need a budget of 33 GiB. |
| Count them as held bytes | That part ends at 256 MiB on any machine, so it would close clients of a node with plenty. |
| **Connections and data take from the same room** | Beyond 4 MiB they lower the limit for data, and they are refused where data would pass the brim. Nothing changes for a node with room. |

The first draft refused them once data was a fortieth over its limit. But renewals keep a full node a twentieth over, so nobody could have connected to delete. The two limits are set once a second, so both
could take the same room within that second.

## The C library's heaps

Allowing 72 MiB of addresses for each thread of a build with cgo was no fix. With eleven CPUs under `ulimit -v` of 2.5 GiB, nodes got the least budget and still died as they started, in three runs of three. Such a node now
starts itself anew with `MALLOC_ARENA_MAX=1`, and has a budget of 556 MiB. Calling `mallopt` would have brought C code and an external link into every build. Released binaries have no cgo.

## `REG.FLOOR` and rights

It answers for a key that its caller may not read, and stays so. The reply is made from the slot's header alone, clients that may only write need it to date their ids, and a hash tag takes any permitted prefix to any slot.
