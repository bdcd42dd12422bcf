# Hashes, sets, sorted sets and lists

## The problem

Semaphores, sliding windows and sessions in common libraries keep a hash, a sorted set or a list, and so failed. A script on one JSON value was the only stand-in: 5,900 heartbeats a second with 100 members,
1,200 with 1,000, and out of steps at 15,000. A collection must be one register, so that ids, expiries and takeovers need nothing new. And a change must not ship all of it.

## The layout

| Option | Verdict |
|---|---|
| One packed value, with the [splices](large-values.md) of large strings | Not built. Each round compares and copies the whole value, and a new owner assembles it. |
| A part for each change, cleaned later | Not built. That is a log, and a new owner would index every member: 125 to 390 ms for a million in a prototype. |
| A B-tree whose inner nodes are parts | Not built. Each change would ship its path, too. |
| **Sorted entries, cut into leaves that name nothing** | Chosen. The owner's directory follows from the leaves' first keys. In a prototype of a million members, leaves of 512 B shipped 425 B an add, and those of 4 KiB 2,970 B. |

One map serves all four types, so splitting, joining, ranks and undo exist once.

- **Leaves have 512 B.** At first they grew to 4 KiB with the collection, so that a takeover's patch could list all parts of 1 MiB. [Collections of 64 MiB](large-collections.md) ended that.
- **Up to one small leaf lives in the head**, so the millions of small hashes have no parts. Up to 16 parts are listed anew at each opening, so they keep nothing on Go's heap.
- **Undo restores the very same leaves.** A leaf is copied before its first change after a mark. Inverse commands would have been simpler, but could leave a split behind, and a member at its brim refuses any growth.
- **The directory is edited in place**, and flagged until it is sealed. An abandoned copy then costs a rebuild, and a round no copy.
- **Members sort by hash**, which makes a scan's cursor a number that survives splits and failovers. Valkey lists small hashes and sets in order of arrival. It promises none, but a byte a member buys the same.
- **A list's positions only rise**, and ranks come from the directory, so `LREM` needs no renumbering. `LINSERT` would, and is left out.
- **The owner reads the arguments.** Valkey checks some before the key's type and some after, so the front could not give its errors. Parsing there too would have been a second parser.

## What each change gained

| Change | Before | After |
|---|---|---|
| No index by name in sorted sets up to 2 KiB (a41c2e55; 3a989f1c always has it). Windows of about 7 members on three nodes. | 1,009 and 990 B to peers, 3,237 and 3,126 B to disks, for each write | 602 and 597; 2,069 and 1,987. Processor time is the same. |
| A reply's Lua table is sized at once, and a pass over the index copies only leaves that lose an entry. Measured together, on a busy machine. | 6.5, 7.5 and 7.7 µs for a script on a window of 10,000 | 5.9, 5.9 and 7.1 |

An add to a plain key went from 3,962 instructions to 3,994, from opening to proposal, and from 1,824 to 1,833 to parse (cachegrind; timings were lost in the noise).
Skipping three calls that had nothing to do brought the first to 3,929. A set went from 4,192 to 4,177.

On full collections, a trim, pop or read of everything took 2 to 4 ms, so it fits a step. Removing many members takes one pass, not a search for each.
A restore took 8 to 14 ms with UUIDs, and up to 54 ms with 86,000 members of four bytes, before its lists were sized at once. That is the longest step that collections cause.

## Beside Valkey

The aim was twice the best durable Valkey of `scripts/compare.sh -c 4`. These are three runs of 3 s at 27aa04c6, in turn, in thousands a second. The host stole up to 21% in the first, and 1% in the others.

| Workload | regrid | Valkey | Ratio of medians |
|---|--:|--:|--:|
| `hash-hot` | 393, 476, 492 | 112, 171, 161 | 2.9 |
| `hash-spread` | 927, 1,241, 1,234 | 696, 1,055, 1,056 in 15 shards | **1.2** |
| `window-hot` | 62, 83, 88 | 34, 39, 44 | 2.1, but 1.8 and 1.98 in two of the pairs |
| `window-spread` | 482, 561, 550 | 280, 309, 302 in 15 shards | **1.8** |

The hot rows have 1,024 callers on both systems; more were not tried. In the spread loads the commands take 3% of the nodes' time, so what is missing lies in the engine's cost for any cold register.
An earlier run of `window-spread` gave 145,000, on 7 of the nodes' 20 cores. It had 32,768 callers in place of 12,288, 17% of steal, and an older rule for when a driver goes wide. Which of those mattered was not separated.

A hot window is bound by its owner's one core: a quarter is Lua, a fifth the commands and a fifth sockets. Each admission also ships about 500 B, nearly all of it two random leaves of the index by name.
An index that only the owner keeps would save those, but a new owner would have to build it.

## Wrong guesses and loose ends

- Valkey does not always agree with itself. `LIMIT` with a negative offset, and the digits of `ZSCAN`'s scores, depend on its encoding, and `LSET` takes an index beyond 32 bits. Those are left out of the comparison.
- The comparison missed that [draws repeated](bugs/draws-repeat.md).
- Release 5 refuses a command on a collection [without a receipt](bugs/refused-by-an-earlier-release.md).

## Scripts and rights

A users file is refused if a user's script could call what the user may not. With 61 new commands, that would have refused a file that listed every old one, and so stopped an upgraded node from starting.
Such a user's scripts now carry a flag that keeps them away from collections. A bit for each command would be exact, but would lengthen every script's operation.
The flag is left out of a receipt's fingerprint, since a retry through a node of release 5 has none.
