# A check of imports, backups, waiting lines and prefixes' limits

By a model that wrote none of the code, with the binary of a release archive, on three to six nodes that shared six to eight busy cores. A *fault* is a kill, a clean stop, or a freeze of up to 2.5 s.
The figures are from a4b6bb98. The rows with a star were run again after the fixes, with the same verdict. No data was lost, and no reply of the server had a wrong value.

## Finds

All three are mended.

- [A new owner failed a short script](bugs/new-owner-fails-a-short-script.md). It showed only because the load behind another check counted its replies by their text.
- [One team's renewals took the room for another's receipts](bugs/renewals-take-anothers-room.md).
- [A copy from a replica took nothing, and succeeded](bugs/copy-from-a-replica-finds-nothing.md).

These were left as they are:

- An import brings a lease back with its exported token, though a higher one has since been given out and released. `IFLEASE` then takes the old token again. The manual now says so. New tokens are above both.
- With three exports at once, a fault every 3 s and two more clusters on the same cores, 3 of 9 gave up after eight readings of a slot, and said so. I did not count that slot's changes of owner. With the cores to themselves, none of 36 did.
- `import --from` with a prefix that matches nothing, or an empty database, prints `copied 0` and exits with 0. An import from a file refuses such a prefix.
- An import at a prefix's limit waits for the retry window and 30 s before it names the limit.
- Where a prefix's memory is nearly all receipts, the node's use rises about a fifth faster than the prefix's count.

## What held

| Promise | What was run | Shown to fail by |
|---|---|---|
| \* Under an imported prefix no old id runs, and no token or version repeats | 3,000 ids of four forms on ten commands, a third of them dated 20 s ahead; 1,500 leases and 1,500 versions. Checked after two killed imports and a whole one, after a second with `--overwrite`, and after a kill of all nodes, two joins and a removal. 16 faults. | 20 of the ids, sent before the import, ran |
| \* Other teams' ids go on | 1,500 repeats got their first replies, 1,500 unsent old ids ran, and 11,882 adds with ids 5 s old counted once during the imports | |
| \* An export has one state of large collections | Sums over hashes, sorted sets, sets and lists of 120,000 members, beside scripts and moves: 26 exports singly, and 69 three at a time, with 68 faults | 54e25663 tore the lists |
| \* Leases never overlap, and nothing leaks | 18,901 grants and 57,000 cancelled waits, with 19 faults. Where waiters cancel, a lease lasts ten minutes, so a leak would stay. Afterward no lease or ticket was left. | |
| \* Clients of ed15fc2 get their share | 3,424 grants, beside 3,439 to as many new ones | |
| Dead waiters are passed | Either client behind 1 to 4,500 dead ones: 0.14 to 1.23 s | |
| More than 4,096 are served | All 5,003, in 52 to 90 s | |
| A full node or prefix leaves no ticket | Waiters got `OOM`, and went on when keys were deleted | |
| `TICKET` in transactions and scripts, and with rights | About 45 commands by five users. A script must be given the line's key too. | |
| \* A prefix's counts stay right | 76,000 commands of 18 kinds, 11 faults, a join, a removal, and changes of the list under load. The counts equalled a scan's and a fresh count's, and ended at 0. | |
| A team that fills costs another no lease | Eight kinds of flood, of which one was a find | Without the limit, the other team got `OOM` |
| Hot keys' names stay hidden | Status, its JSON, the page, metrics, `INFO`, `SLOWLOG` and `CLIENT LIST`, for two users without the right; metrics for their own password | A reader of the key saw it |
| A copy from Valkey is exact | 3,035 keys: binary, empty, at the size limits, four collections of 300,000, deadlines up to 2^63-1. Compared after four kills amid large collections under faults, after `--overwrite`, and after an export and import. | |
| A copy of a Valkey cluster is whole, or fails | 200,000 keys. Both kinds of resharding and a failover gave an error, and a second run completed it. Writes meanwhile cost no key. | |
| \* A named backup is whole and fresh, and retention spares others' files | 14 backups, with eight kills of the scheduler, under faults | |
| \* New features wait for `upgrade finish` | `configure --prefixes`, an import of a prefix and `TICKET`, with one and with all of three nodes upgraded | |

`regrid chaos` now has callers that send `TICKET`. They checked 9,054 commands through 162 faults with wrong clocks allowed, and caught a server that put new tickets first.

## Changed tests

| Change | Verdict |
|---|---|
| The clients' cases on the waiting line | `line-keeps-order` fails four times in four against a server that ignores the order, and one that reverses it. The deleted comparison of the four scripts was all that held their text, which rights depend on. `TestTheScriptsAreThoseOfRelease5` does now. |
| `awaitHealth` waits for a held-up close, and for leaps of time | The limit of 15 s starts as before, and includes both waits. Of 7,079 healings in 3,000 seeds, 105 began with a close due, within 1.4 s, and 67 with a leap. Only the moment of the last check is later. |
| a0b1b931 closes a connection after a stale scan | In 36 pipelines, each write before the scan was answered and ran once, and none of up to 60,000 behind it ran. With a stock ioredis in three modes, each of 1,200 writes ran once, or got an error and did not run. |
| A finish that is cut short; lulls; campaigns in a step; the chart; a new cluster's backups; Python's forks | By reading, as strict or stricter. |
| A needed `resume` gets 60 s in chaos | Looser for that command. The limit on healing stands. |
| Hand-overs during a refill; the size and end of a hand of sockets | The tests went with their rules. |
| Crowded joins | The failing script went, and no passing test took its place. |

## Not tested

Partitions, power cuts and wrong clocks during an import; the packages' waiters on real faults; a source with TLS, or Redis itself; the import's speed; the Helm chart. The simulator still sends no `TICKET`.
