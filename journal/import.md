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

## Files

Of the ways in which people save JSON Lines, one went wrong without a word: an empty input with `--partial`, as from a `grep` that matched
nothing, counted as a successful import. It is now an error. Fences, comments, arrays and numbers in quotes are refused with their line.
