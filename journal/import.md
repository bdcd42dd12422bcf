# What an import must shut out

## Old ids

An export has values but no receipts. So an id that had run, repeated after an import, ran again on the restored value, however old it was:
a new cluster's horizons are zero.

| Option | Why or why not |
|---|---|
| Export receipts | Repeats would get their first reply. But deleted keys have receipts too, and each register's horizon would still be needed for older ids. |
| Raise each restored register's horizon | Misses keys that the export does not hold: `SET job NX`, then deleted, would run again. |
| **Raise each slot's horizon** | One write for each slot, by the path that already raises its versions. It covers every form of id. |

It is raised before any value is restored, and only to a time that the owner's clock has reached, so no writer can shut out new ids.

Ids may be dated a quarter of the window ahead. The export therefore notes the latest date that could have been admitted, and the import ends
by waiting for that moment and raising the horizons again. That costs up to 30 s when an import follows its export at once, and nothing
later. The exact latest date would avoid the wait, but a scan does not see deleted keys. The noted date is the median over the slots, so
that one wrong clock cannot hold up a restore.

The first version dated both steps by the importing machine's clock. An hour fast, the import failed after a minute; an hour slow, it
would have waited an hour. It now reads the cluster's clock from `REG.FLOOR`.

## Versions

A writer could force the highest version that import accepts, and export then refused to write a file that could not be imported. Any one
limit has this fault, since an import adds 2^32. A limit that grows with the date was considered: at one a microsecond it would take 71 minutes
to make room. Instead there are two limits. Writers keep theirs, and the admin's is 2^50 higher, which is room for 262,144 imports.

The same kind: import reached each slot's floor through a key with a fixed name, so a value under one such name stopped every import. The names
are now random.

## One prefix

To restore one team's keys raised every slot's horizon, so every other team's write in flight got `IDEXPIRED`.

| Option | Why or why not |
|---|---|
| Raise nothing if the file came from this cluster, which still has its receipts | Wrong after `recover`, and no help in moving a team between clusters. |
| Wait a retry window, and then raise the slots' horizons | No new state. But old ids run meanwhile, and a window can be a day. |
| List prefixes in the cluster map | The map is only advice: an owner with an old one would run the id. |
| A register in each slot | Every write with an id would look it up. |
| **Horizons by prefix in the slot's header** | It is chosen, moved and kept from falling already. A write tests one empty string. |

An entry has the prefix's length and hash, so it takes 18 bytes however long that is. A slot keeps eight. A ninth makes the earliest the slot's own horizon, since refusing too much is the safe side.
An id belongs to its command's first key, which may be another team's, so all of a command's keys are asked.

The property test found that an entry could stay beside a horizon of the same time. That refused no wrong id, but `Remove` compares bases for equality.
The simulator's story has five planted mistakes. The exhaustive search is unchanged: it raises bases with the same `Cover`, and never looks inside them.

Versions still rise for the whole slot. They only promise to rise, and a floor by prefix could never be dropped.

**A restored key could take a version that it had had.** If the target's floor was 100 and the file said 5, the key got 101, which the old cluster may have given to another value after the export.
A new cluster's floors are zero, so that was rare. In a shared cluster it is the rule. `ELSE` now sends such a key straight to the import's floor.

## Speed

The aim was two million keys in 10 s on five nodes of four cores. The command was the limit, and not the nodes:

- One goroutine decoded the file, twice. Now chunks are decoded on all cores, and visited in order.
- Each key had a goroutine's two calls. Now 16 batches of 512 are under way.
- The client took the script's text for its key, so all writes went through one node.
- A floor rose when tidying removed a register, up to 2 s later, two or three times. Now it goes straight into the header.
- `fmt` made each line's checksum, in 13% of the processor time that was left.

These were not timed one by one. `scripts/figures.sh restore` gives the command four cores. In turn, with under 0.2% of steal:

| | Seconds | About so many for: the check; the writes; the floors |
|---|---|---|
| ed15fc2 | 31.8, 31.7, 31.1 | 4; 20; 7 |
| 77070441 | 10.1, 10.1, 9.5 | 1; 8; under 1 |

That missed by a hair. Each key also had an `EXISTS`, only for [the count of kept keys](bugs/import-miscounts-kept.md), and an empty cluster now goes without.
With the command and one node on four shared cores, that took 16.0, 15.2 and 14.5 s to 11.8, 11.9 and 12.1. The largest cost that is left is JSON, at 1.9 µs a line in each of two passes.

## Files

Of the ways in which people save JSON Lines, one went wrong without a word: an empty input with `--partial`, as from a `grep` that matched
nothing, counted as a successful import. It is now an error. Fences, comments, arrays and numbers in quotes are refused with their line.
