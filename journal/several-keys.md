# Commands on several keys

## The problem

Six uses of common libraries failed for want of two keys under one hash tag, and a driver could not be assigned together with the shift's quota. The engine now keeps an operation on several registers whole.
This entry is about all above it: what the commands become, and how clients repeat them.

## What a command becomes

| Option | Verdict |
|---|---|
| The front expands `MSET` or `DEL` into a transaction's steps | Not built. `MSETNX`, `RENAME` and `LMOVE` depend on what an earlier step found, and scripts would need a second way. |
| Each is a built-in Lua script | Not built. Each operation would carry its source, and `MGET` of 1,024 keys would pass a script's limit on commands. |
| **One operation, `Joint`, which the owner runs as a few operations on one key each** | Chosen. Package `joint` sees registers only through four calls, so types, leases, versions and undo have no second implementation. The same operation is a step of a transaction or of a script. |

A command is parsed by itself, with its own numbers for its keys, and `Relocate` renumbers them for a transaction or a script. Whatever names one key keeps the bytes of release 5, and so its receipts.

## Rules that took thought

- **Within a slot nothing is split.** An `MGET` of over 1,024 keys of one tag could have gone key by key, as it does across slots. A sum that is right at 1,024 accounts would then be wrong at 1,025, unseen. So it is an error.
  That is why the limit is not the 128 first planned: caches read and delete in batches of 1,000, and some hide errors.
- **A script uses only its own `KEYS`**, even inside a transaction that has more. The owner does not know the user, whose right to another step's key may be only to read it, or only to write it.
- **A bad argument fails only its step**, as in Valkey. The front finds it, and queues a step that only says the error. That step keeps its key, since the packages take the first key that any step names for the id's.
  `PING`, `ECHO`, `SELECT 0` and `UNWATCH` are such steps too. `NOSCRIPT` still aborts, since a retry through a node that has the script would be another command under the same id.
- **Before `upgrade finish` the owner refuses a whole transaction that has any new step**, even on one key. A node of release 5 would answer its retry with `EXECABORT`, though it had run.
- **`WATCH` follows a `MOVED`.** It used to stay at the old node while its transaction was sent on, which then had no guard.
- **Each key counts toward a user's rate**, or one tag would have been a way to do a thousand times as much.

Symfony's Semaphore makes up key names inside its scripts. The owner could name the missing key, and the front check it and send the script again. But later commands of the connection may have overtaken it by then, and an id's
fingerprint covers the keys. That was not built. The tests give the library a connection that declares the two keys.

## Clients

The Go client had one reply for each call. A transaction now leaves empty places for `MULTI` and its steps, as withdrawn calls do, and the first error among those replaces `EXECABORT`. So hedges and retries needed no change.

The packages needed little, since they order by sets of keys. `COMMAND` gives the key behind `IFLEASE` as a keyword, but without the flag `movablekeys`, at which redis-py's cluster client would ask for every `REG.SET`'s keys.
In Python the default of `if_lease` is not `None`, because `acquire` gives that for a lease that another holds.

## Speed

One run of each, of 1 s, with all processes on two cores of a busy machine. Valkey has one node that syncs each write. Eight connections pipeline 64 small commands, or send one large one at a time. Figures are commands a second.

| | Valkey | One node | Three nodes |
|---|--:|--:|--:|
| `SET`, for scale | 118,000 | 217,000 | 99,000 |
| `MULTI` with two keys; a script | 87,000; 78,000 | 62,000; 68,000 | 38,000; 49,000 |
| `MSET` of 2; `MGET` | 143,000; 757,000 | 65,000; 192,000 | 47,000; 225,000 |
| `RENAME`; `SMOVE`; `RPOPLPUSH` | 209,000; 164,000; 166,000 | 109,000; 99,000; 110,000 | 66,000; 62,000; 51,000 |
| `MSET` of 1,000; `MGET` | 736; 2,692 | 201; 385 | 145; 431 |
| `SMOVE` between sets of 15,000; `RENAME` of 500 KB | 15,000; 14,000 | 10,000; 1,200 | 6,700; 2,700 |
| `ZUNIONSTORE` of 16,000 members | 100 | 54 | 47 |

These were the worst gaps, and each change was measured by itself:

| Case | Change | Valkey | Before | After |
|---|---|--:|--:|--:|
| A pipeline of 200 `DEL`s that share a key and a tag, in the Python package, on three nodes | It is no longer a keywise write, which goes alone. | 2 ms | 430 ms | 12 ms |
| `RENAME` of a sorted set of 15,000 | Entries are copied in their order, and not dumped, hashed and sorted. | 12,000 | 69 | 139 |
| `SINTER` of 10 with 15,000 | It seeks the ten, and dumps neither. | 37,000 | 1,080 | 16,000 |
| Pipelined `WATCH` and `MULTI` | `WATCH` is a request. As a job it waited for the syncs of all earlier writes. | 93,000 | 3,000 | 17,700 |

`RENAME` will stay a copy, since parts belong to a key. Commands behind a `WATCH` still wait for its stamps. Of a large `MGET`'s time, the biggest part is opening a working copy of each key.

Writes to one key, in instructions (cachegrind), before and after:

| To parse an add | To run one | To run a small script |
|--:|--:|--:|
| 1,941; 1,959 | 3,962; 3,962 | 25,134; 25,193, or 25,521 with a binary search for its one key |

Three runs of `hot` and `spread` in turn differed by more from each other than from the earlier build's.

`scripts/compare.sh -c 0`, with five durable replicas of each system on those two cores, gave these medians and worst of three. The spread load has 12,288 callers there, and a p99 of 2 s.

| Transfers a second | regrid | Valkey |
|---|--:|--:|
| One pair | 66,000; 55,000 | 31,000; 27,000 |
| 100,000 pairs | 24,000; 18,000 | 34,000; 33,000 |

## Checks

Random commands give Valkey's replies on registers with leaves of 24 bytes, through failovers and failed scripts. Random transactions do so on real nodes, while each is killed in turn.
Valkey shows a score of `-0` in one of its encodings, which the comparison allows for. A nested `MULTI` keeps Redis's answer, where Valkey 9 aborts.

In `regrid chaos`, tellers keep each balance twice, in a string and in a sorted set, and count their transfers in a hash. With the fault `unaware-owner`, a build that ignores a poll's count gave 24 stale reads, and the real one none in 152.
