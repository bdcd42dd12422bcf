# Collections of 64 MiB

## The problem

A promo's million riders take 44 MB as a set of UUIDs, and [a collection](collections.md) could have 1 MiB. The format did not depend on that limit, but a dozen pieces of code went through all of a collection's parts.
The aim was 100,000 admissions a second at a p99 of 10 ms, and no longer a failover.

## The size of a leaf

Random members hit another leaf each, so every admission ships one. With the old leaves of 4 KiB that would be 300 MB/s to each member, and with 512 bytes it is 42. So leaves no longer grow, and a million riders have about 116,000.

| What went through all of them | Now |
|---|---|
| A split moved half the directory, a rank summed it, and each seal searched it | It has two levels, with *shelves* of up to 128 leaves |
| Each search for packs of receipts | An entry says whether its part is a leaf, and a large set lists its other parts apart |
| A takeover's patch named the parts to keep, up to 2,048 | Members remember their last 2,048 drops, and it names those. They need no ballots: a drop too many does nothing, and the parts' hash shows one too few |
| A delete noted an undo for each leaf, and sorted their ids | It sets the shelves aside, and takes the ids from the table |
| Replies that were made whole, and then found too long | They stop at the limit |
| One dump | Pages |

**A command may rewrite 16 MiB.** The index of a sorted set is in the order of hashes, so to trim half of one changes every leaf there. On a node of one core that took 0.8 s, was undone, and cost 286 slots their owner. It is now refused from the counts, in 1 ms.
For the same reason the recipes remove at most 100 old members in a call. A script that must remove thousands runs out of steps, and so would every later one.

## Exports and imports

| Option | Verdict |
|---|---|
| Read the parts by their ids, until the reader has caught up with the writers | That is a snapshot, but a slow reader never ends. Not built. |
| **Pages by hash, or by a list's position** | Each member comes once. At first the pages were of different moments, which [tore transactions](bugs/export-tears-a-large-collection.md). |
| Import by `SADD` and the like | A second import would keep the half that the first had left. |
| **A flag in the root until the last page** | The collection refuses its commands meanwhile, and is absent to the next import. |

A collection stays one line of the file. `bufio.Scanner` searches a line from its start after each read, which made a test of the longest line run for over ten minutes.

## A new owner's directory

It must read each leaf's first key, and sort those. These are single runs with a million members, in ms, on a busy machine. All of the sorted set's scores are equal, and its names share 29 bytes, which is the worst case for that sort.

| | A set: first command; delete | The sorted set |
|---|---|---|
| A radix sort, eight bytes at a time | 32; 51 | 296; 150 |
| **The first keys copied side by side**, and drops in reverse order | 38; 50 | 119; 78 |

The delete without a look at the leaves came later, and was not timed by itself. With all of it, three nodes of one core held a sorted set of 1.27 million. After a kill it was read in 150 ms, and neither that nor its expiry moved another slot.

**So a failover is longer**, by about 35 ms for a million riders. To end that, members would have to keep the directory as they take accepts. To build it across steps would spare only the shard's other keys.

## The promo

`scripts/figures.sh -d 9 promo`, on five nodes of four cores, with no steal unless it is given. Each is one run.

| | Offered | Answered | p50, ms | p99 |
|---|--:|--:|--:|--:|
| 4c03ad98 | 100,000 | 73,750 | 1,638 | 2,949 |
| | 50,000 | all | 2.1 | 4.8 |
| With fewer cache misses (caafcf61) | 100,000 | 99,579 | 9.8 | 57 |
| | 70,000 | all | 2.6 | 6.7 |
| … and a node killed at 900,000 riders | 70,000 | all | 2.8 | 99; the longest wait was 332 |
| A later build, on another machine, with 0, 0.9 and 2.2% of steal | 100,000 | 98,268; 93,100; 76,295 | 165; 121; 1,442 | 299; 741; 3,080 |
| … and a node killed, with 1.3% | 100,000 | 86,860 | 799 | 2,359 |

None failed, and no answer was wrong. **The aim is missed: 100,000 is about all that the owner can do.** One core runs the script, and in the best run its steps took 76% of it: 7.6 µs a rider, of which the script has 4.5 and the seal 1.2.

In `BenchmarkPromo`, a rider took 6.4 and 5.7 µs at first. With each shelf's first prefix kept beside it, a guess within the shelf and a prefetch of the leaf, it took 5.8 and 5.4. With a list of where the table's runs of parts begin, 5.6 and 4.6.
The next step is to overlap the misses of several operations, but the member is hidden in a script's arguments.

## Why release 7 was slower

In turn on one machine, release 7 had a p99 of 74, 34 and 19 ms, and release 6 of 21, 8.4 and 8.4. No one change made it twice as slow. The owner is nearly full, so a few percent are enough.
Both releases ran at the same time on the same four cores, with release 6's generator, at 15,000 riders a second under `perf`. These are ms of CPU in that one run:

| | Release 6 | Release 7 | Why |
|---|--:|--:|---|
| Running the operations | 1,263 | 1,458 | 78 of the difference is the hash of a command's meaning, which took the script's SHA-1 for each rider. The rest lies all over the script, and may be noise |
| Parsing them | 242 | 304 | 45 is a check that looked the cluster's version up in a map, six times |

A compiled script now keeps its SHA-1, and the formats are an array. In the engines' `BenchmarkPromo`, run at the same time on one CPU, the code before these changes took 1.02 of release 6's.
With the SHA-1 kept and [the pages and lanes mended](long-steps.md) it took 0.95 of that. The row was not run again at full size.

**What gained nothing:** a search for a part that reads one run of the set, and not the first entries of two (1.03). The time is in the first touch of a run, wherever that falls.

## Appending to a large set

A rider still costs 1,725 bytes to peers and 2,833 to disks. Of about 9 µs at the owner on a busy machine, finding the leaf takes 1.9, copying it 0.8 and sealing 1.8. Each member takes 2.3.
A spike in which riders merely came in the order of their hashes admitted 1.37 to 1.53 times as many. The options were:

| Option | Verdict |
|---|---|
| Gather new members in a few parts, and merge them into the leaves later | They are random, so a merge still rewrites a leaf for each, unless a large part of the set is waiting. A quarter would save half. |
| Keep changed leaves at the owner, ship only the members, and write the leaves in turn | Cursors and exports stay as they are. But the search stays too, and a new owner must replay up to half of the set. |
| Send a leaf as an edit of the one that it replaces | It saves only the network's bytes, since a member must rebuild and store the leaf. |
| **A tail in the order of arrival, with an index at the owner** | Built. It needs format 8, and makes a failover longer. |

On a quiet machine the row's five nodes wrote 380 MB a second to their one disk, and the owner's steps took 0.9 of a core. Either is enough for a long tail of waits.

From 32 leaves on, a new member's key is a mark above all hashes, a serial number and its name. Earlier members stay where they are, so nothing is converted, and no open cursor is spoiled.

| Question | Answer |
|---|---|
| Which mark, if every hash is taken? | The highest. A tail begins only while no member has that, and from then on such a member counts as having the one below. |
| What if the serial numbers run out, or the tail is too long for a new owner? | The member goes by its hash, as before. A search asks both places anyway, so no limit is an error. |
| Is the index a hint, whose stale entries stay? | That was the plan. But a script that fails seals nothing, so its entries would never go. The index has a list of undos beside the map's. |
| What of members that were chosen to collide? | The tail takes one member of each hash, and the others go by their hashes. The index is sorted runs, which no choice of hashes slows. |
| And dumps? | Pages go in the order of storage, and their restore begins the tail at the first member that is out of order. So an export of an import equals the original. A whole dump is sorted instead, in 22 ms for 6: to restore one member by member took 72 ms for 60,000, against 22. |

**The first version's scans were wrong** (1ed76940). Its index was a table by a secret hash, so a scan went through the tail by serial numbers, on the argument that no member moves.
But a set that is replaced by an equal one, as by `RENAME` or `SUNIONSTORE`, has other serial numbers, and a tester's scan missed a quarter of the members. A scan's order must follow from the members alone.
So the index is now in the order of the public hash, a scan merges it with the leaves, and cursors are what they were. A scan pays a search for each member of the tail, which makes it about three times as slow.

These are two runs each of that first version on a busy machine, with a million UUIDs:

| | Before | With the tail |
|---|--:|--:|
| The register's work for a rider, µs | 4.9, 4.9 | 4.0, 3.5 |
| Bytes to each member for a rider, at 30,000 a second (one run) | 459 | 129 |
| Loading them by `SADD`s of a hundred, with a follower, s | 4.5, 4.1 | 1.9, 1.7 |
| A new owner's directory, ms | 38, 39 | 25 to 27 |
| Its index, filled in the order of arrival with a prefetch | | 81, 72 |
| Its index, sorted by segment first | | 35 to 54 |
| **The index of sorted runs**: made in one list; in 64 segments | | 77 to 87; **35, 42** |

A rider takes 0.3 to 0.5 µs more with that index than with the table. The first use after a failover takes about 30 ms longer. The tail ends at 2^20 members, since a step of 100 ms silences a node.

### The row with the tail

Three nodes of one core on a busy machine, at 60,000 a second, had a p99 of 9.6, 25 and 82 ms, in turn with 34, 24 and 177 of 5fa246dc. They took 26 µs a rider, for 29.

These are single runs at full size, on hosts that differ by much. The disks now take 1,300 bytes a rider, for 3,800.

| | Steal | p50, ms | p99 | The best and the worst second |
|---|--:|--:|--:|--:|
| 5fa246dc, under `perf`; without | 0 | 10; 3.5 | 403; 31 | 13 and 623; 6.4 and 66 |
| The tail; under `perf` | 0 | 2.9; 3.0 | 21; 17 | 4.6 and 47; 5.3 and 43 |
| The tail, with a trace; on a tmpfs | 0.7%; 2.1% | 19; 96 | 236; 477 | 8 and 356; 66 and 733 |

**The aim of 8 ms is still missed.** The guess was stalls of the disk, the collector or the index. But in the first traced run no step or commit took over 10 ms, and the waits still grew for seconds.
So it is capacity: under `perf` a rider takes 7 µs of the owner's step, of which the script has 5.2 and the set 1.8 of those. The same thread makes the links' and the disk's system calls, since the node's load is at the edge of that from which a driver stands apart.

| Next | |
|---|---|
| Stand apart once steps alone take half a core | Not measured. An earlier spike of such a driver admitted 1.1 to 1.2 times as many. |
| Join different clients' writes to a key into one request | Not built. All that is outside `Register.Apply` is an eighth of those 7 µs, and a join would keep some of that. |
| A filter that spares a new member the search by its hash | A tenth of the script. Not built. |

Later, with no steal, three runs of 6 s had a p99 of 10.3, 6.2 and 6.4 ms. Most seconds had 3.6 to 6.3, and one or two in each run 11 to 13, which were not traced.
Parsing then still put 256 bytes on the heap for each script. That has gone, and was not timed.
