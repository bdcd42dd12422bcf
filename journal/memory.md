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

## Left

Connections' own memory and the owner's indexes of receipts are bounded, but not by the budget. Deletes and renewals with single-use ids still add receipts when
the memory is full. Refusing those would end leases and block the way back.
