# A hundred million keys: counts, scans, backups and restarts

## The problem

At 50 million small keys on three nodes, c1b97172 took 4.7 and 5.1 s for `DBSIZE`. Those two calls caused 8,679 takeovers, and a light client had a p99 of 186 ms. A `SCAN MATCH` that found nothing passed 19 slots in a call of 0.2 s.
An export ran at 270,000 keys a second. An import held 100 bytes for each key.

All figures are from three cores of a busy Xeon virtual machine, which the nodes shared with the tools, with data in memory. **The same file loaded in 18 s and, ten minutes later, in 41**, with the same profile. So only figures that were taken in turn compare, and most here are single runs.
`scripts/large.sh` repeats them; [the manual](../docs/performance.md#many-keys) has its results.

## Counting

A count walked every record. The takeovers had a cause of their own: a page was charged 10 µs of its step, and took well over 100. Pages are now charged by their records, whatever they are for.

`DBSIZE` is exact: a key that has expired is not counted, and its end is chosen first. So one number for each slot is not enough.

| Option | Why or why not |
|---|---|
| Count expired keys until they are collected, as Redis does | Weakens what holds today |
| Keep each slot's first end, and walk a slot only once that has passed | Best if all keys have long expiries. But leases end in every slot all the time, and exactness would depend on every way in which a clock can move an end |
| A sorted list of the positions of keys that can end | Several cache misses on each member for each such key that comes or goes, to help a rare command. Only worked out |
| One bit for each range of positions | Nothing cheap clears it |
| A count for each of 256 *wards* of a slot | One miss. 33 ms at 50 million keys with no expiries. But **320 to 350 ms** at 100 million, with an expiry on one in a thousand: each cost 24 records, and as many again that the walk fetched beyond its end |
| **With a second byte that finds a ward's only such key**, a walk that fetches no further than its end, and waves that reach all owners at once | **70, 84 and 74 ms** for those keys. These three were not timed apart |

The short way must fit one page. Between two pages a key could lose its expiry, and be counted twice or never. Otherwise the slot is walked as before. That is so from a few hundred such keys in a slot: with 12 million more keys that expire, `DBSIZE` took 4.8 s, with no takeover and a light p99 of 12 ms in the worst second.

## Scans

A wave asked 256 slots, and dropped every page behind the first slot that had a second one. Now each slot of a wave is read to its end, and early pages wait, up to 4 MiB. A wave is sized by pages and not by slots, since what waits is lost when the call's time is up.
Longer pages for keys that do not match would only have moved the cliff.

The full scan read the clock for each key, and decoded each head. Without those, and with buffers of the right size, it went from 5.3 to 10.0 million keys in 5 s. In turn with Valkey 9.1, which had 20 million keys, `valkey-cli --scan` gave so many millions in 3 s:

| `COUNT` | regrid | Valkey |
|--:|---|---|
| 10 | 4.5, 4.4 | 1.2, 1.1 |
| 1,000 | 4.9, 4.6 | 5.4, 5.0 |
| 10,000 | 6.8, 6.9 | 5.7, 5.8 |

**At 1,000 it is not yet equal**, and in the script's runs it reached only 68%. The profile is flat, and nearly half of it is system calls and wakings: a call passes from a worker to a goroutine, to the owner and back, and nothing overlaps.
To fetch the next page ahead would hide that. But another scan can come to the same cursor later, and would miss a key that was written before it began. Nothing tells the two apart.

## Export

| Each on top of the last | µs of the command for each key |
|---|--:|
| Before | 7.0 |
| Plain lines without reflection; a reply's values cloned in one piece, and their room pooled | 4.0 |
| In place of the second of those, `SCAN WITH PACKED`; no page is read in vain for each large slot | 1.3 |

I first tried to do without a new option. But a key was seven values of the Redis protocol, which were decoded, cloned and boxed, and that was still over half of the time. That change to the decoder was never committed.

## Import

| | µs of the command | Of three nodes with three copies |
|---|--:|--:|
| Plain lines without reflection, and a call for each write and for each look at a key | 7.3 | 7.3 |
| `REG.MRESTORE`, and one `EXISTS`, for 512 keys | 3.2 | 6.8 |
| One scan in place of all the looks | 2.4 | 4.6 |

- `REG.MRESTORE` runs as `DEL` does across slots: each key is a call of its own, so admission, rights and limits hold. A job beside the connection, like `FLUSHALL`, would have passed admission by. Whatever it does not settle goes key by key, which also serves release 7.
- An export has each slot's keys together, so one shard of one owner did all the work at a time. 128 batches now wait, and go in any order: 17.1 and 13.7 s against 21.4 and 15.6 for 5 million keys, and with one copy 11.8 and 15.0 against 12.6 and 16.6.
- Eight batches under way in place of 16 took 6 to 8% longer, and lowered the light client's p99 in most seconds from 24 ms to 16. Sixteen stay, since a longer round trip needs them.
- The check's set of keys is sorted in 1,024 bins, in a temporary file. A table in a mapped file would be written at random, and thrash under a limit on memory. The price is that a repeated key is named by its two lines, and not by its text.

The command could do 1.6 million keys a second on four such cores. **That was not run**: with the nodes on the same three cores, it did 550,000.

With three copies on those cores it did 360,000, and **a light client's p99 was over the aim of 25 ms**: 29 in the median second, and 45 in the worst. Slots changed owner 9,504 times. In a second run the logs showed only hand-overs, once a second and in both directions.
Presumably the balancer follows the import's few busy slots, which have moved on by then. That was not followed up.

## Restart

The study that asked for this saw 2 s at 5 million keys and 39 at 50. I expected a walk or a rebuild that grows with the slot, and found none: the profile has no function above a tenth.
Ten times the keys took eleven times as long, and the machine's own swing explains the rest. Nothing was changed.
