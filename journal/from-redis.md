# Copying from Redis

## The problem

Every adopter has keys in Redis, and the only ways in were `--pipe` and hand-written JSON Lines. A copy must miss no key in silence, give none a state that it never had, and survive its own death.

## Reading

| Option | Verdict |
|---|---|
| Act as a replica | A true snapshot, and it could follow changes. But it needs a parser for each version of RDB, and the right to replicate, which hosted services often withhold. |
| `DUMP` each key | The same parser. |
| `HSCAN` and the like | Gentle, but a changing collection would come out [as it never was](bugs/export-tears-a-large-collection.md). |
| **`SCAN`, and then each key whole, in a `MULTI` with `PTTL` and `TIME`** | Plain read commands. A large collection blocks the source for its one read. |

Each page of keys takes four pipelines: types, sizes, states and the expiries of hashes' fields. Sizes come first so that a list of 10 GB is never asked for.
Without the last, a field that was to expire would stay for ever, so such a hash is left out.

`PEXPIRETIME` needs Redis 7. `PTTL` plus the source's `TIME` is the same deadline, within a millisecond. A source whose clock is wrong would move every deadline, so that is refused.

## Where keys could hide

- **A cursor means nothing after a restart**, since the table's hash is seeded anew. So a scan keeps to one connection, and nothing is tried again.
- **A key that moves between two primaries can be missed by both scans.** Each primary's own slots and epoch are compared before and after, they must add up to all slots, and none may be migrating.
- **A user who may not ask `CLUSTER SLOTS`** gets an error, or one shard would pass for the whole.

## Resuming

| Option | Verdict |
|---|---|
| Write an export, and import that | Needs the disk, refuses every team's ids, and makes versions huge, for keys that have had neither. |
| Keep the cursors in a file | They outlast neither a restart nor a failover of the source, and a container loses the file. |
| **Ask the cluster what it has** | No state. A second run lists all keys again, but reads only the missing values. |

Two million small strings took 35.9 s, with the source, three nodes and the command on four cores. A second run took 7.3 s.
`EXISTS` will not do for that question, since a collection that lacks pages exists.

Late writes are shut out [as an import's are](bugs/backup-does-not-fit-its-own-cluster.md), by a floor, but each slot's rises only by 1,024.

## The library

The first version, 7c4d5a76, used go-redis. That took the binary from 34 to 51 MB. It would also have raised go-redis's version in every program that takes the Go client from this module.
And its pools replace a broken connection unseen, which is just what a scan must not have. With redigo (77070441) the binary has 35 MB.

## What is left

- Changes are not followed, so writers must stop for the length of the copy.
- A large collection is written a page at a time. A hash of 1.3 million fields took 20 s on those four cores, and 830 MB to read for its 51.
- It has run against Valkey 9.1 and, once, Redis 6.2. No hosted service was tried.
