# A check of MOVED, collections and rates

By a model that wrote none of the code. Each row is one run on real processes, mostly three nodes, with several clusters on six cores.

## Found

| What | State |
|---|---|
| [A command with more keys than its user's rate never ended](bugs/many-keys-never-fit-a-rate.md) | Mended by the tester, so the fix has had no second check |
| `WATCH` and `REG.WAIT` do not count toward a rate | In the manual |
| A full node of 128 MiB closed a client that pipelined 50 small reads and then 60 of 1 MB, though it was reading. `GET` and `HGETALL` are alike. | A stated limit, and in ed15fc2 too |

## Held

| Promise | What was run |
|---|---|
| `MOVED` reaches no client port and no redis-py, and its command has not run | Bare sockets under the libraries' names pushed numbers onto lists: alone, in pipelines, in `MULTI` and under `ONCE`, cut in two with pauses of up to 40 ms. A kill, a freeze of each node, an emptied disk and a `SIGTERM`. After 71,187 writes and 16,076 `MOVED`s, each list had every acknowledged number once, in order, and no refused one. |
| The counter's part passes on with full disks | Each node was killed and restarted. Every new list had one client port, and the counts added up to the 1,300 keys. |
| Keys that full nodes have not converted do not end early | 85,000 timed keys filled ed15fc2. Then the upgrade, the finish, a step of two hours and a reboot of all. Of 1,492, none ended: the leases ran on, and the 1,119 expiries were overdue, as the manual says. An import of the backup had every end right. |
| A held removal stays held, and `recover` stops at 90% | The [earlier tester's](check-room.md) two stories, run again. All 105,000 keys were there after the recovery. |
| Our clients need `CLIENT CAPA keywise` for several keys | On a bare socket, `MGET` and `DEL` were refused before it and served after it. |
| Collections give Valkey's replies, and ids run once | 45,393 commands on twelve keys of the four types, each also sent to Valkey, with 1,024 repeats. A kill, three freezes, an emptied disk and a kill of all. No reply differed, and nor did the contents, also after an export and an import. Each key had one caller. Without ids, the check failed on all twelve. |
| None is made before the finish | With one, two and three nodes upgraded, commands, scripts and transactions got errors and left no key. |
| Limits and rights | A hash stopped at 1 MiB, and full nodes said `OOM`. Of 17 commands, a reader could change nothing and a writer read no value. |
| A rate is kept, and its refusals are true | The same pipelines with TLS. In 6 s a user with `rate=100` got 703 writes and 4,171 refusals, exactly as its metrics said. No refused write ran. Another user got no error. A new rate reached an open connection. |

## Not run

The real libraries against `MOVED`, so their retries rest on the author's runs. Refusals under overload, a failover at half load, and the lobby under a crowd.
Collections with several callers on a key, through lost unsynced writes, or shrinking at full memory.
