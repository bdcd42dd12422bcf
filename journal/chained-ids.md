# Chained ids

## The problem

A package sends a small read and the write behind it in one round trip, or [a busy key stalls](bugs/hot-key-stalls-a-js-client.md). If the read fails and the write runs, the read cannot be asked again, and [a delete loses its item](bugs/package-deletes-unread-at-a-rate.md).
Earlier fixes each closed one way for that read to fail. But it can be refused at admission, in the router or at the owner, or its reply can be lost, and more ways will come.

## The rule

Only the register knows what has run, so the register judges. The read takes an id, as before. Each call behind it on that key has the id `lane@micros>other`, where `other` is the read's lane. The register runs it only if `other@micros` has a receipt with no error. So if the write has run, the read's reply is saved, whatever else happened. Nothing new is stored, and no node keeps state for a connection.

The read no longer goes twice. Its plain form was there for the case that the write passed the saved one.

Once a chained id is refused, the rest of that batch has none, and its writes wait. Otherwise a pipeline at a limit would be sent whole once for each pair. That one rule also covers an upgrade that is not finished.

A node of release 7 takes the id for a malformed one, so it can never run the write unguarded. That is why the link is in the id, and not in a command before it.

## What was not chosen

Only the first two were built.

| Option | Why not |
|---|---|
| Every write waits (e0ce76c4) | A round trip for each pair. At 2,000 pairs a second on one key, 95% of the calls timed out. It is now the fallback. |
| A chain at admission (7c999900, removed in 2eae7c7b) | It lost no item in 12 runs at a rate. But the router and the owner can refuse a read too, and an older node ignores the mark. |
| The node holds the write until the read has ended | It still takes a commit for each pair, and the read's reply can be lost. |
| Each pair in one transaction | In `HGET a`, `HGET b`, `HDEL a`, `HDEL b` the second delete still passes both reads. |
| A key's whole run in one transaction | Callers who share a connection would share an id. After `UNKNOWN`, one could repeat its write under that id, and another would take that for its own. |
| Each call names the one just before it, also a write | This was the first version. A write that fails, as a script that says "sold out" does, then breaks the chain, and a busy key falls back to a round trip for each pair. |

## What it costs

Until `upgrade finish`, and for the rest of a batch after a refusal, a key whose reads and writes alternate takes a round trip for each pair. An ioredis made 2,000 reads and 2,000 adds a second of one key for 5 s, with a timeout of 1 s, on one core with its three nodes:

| Nodes | Errors in 20,000 calls, three runs | Slowest call |
|---|---|---|
| Release 8 | 0, 0, 0 | 117, 145, 203 ms |
| Release 7 | 8,480, 8,256, 8,056 | The timeout |

Those errors are refusals, and the only other way at such a node can lose items. So the changelog says to finish the upgrade first.

A chained id has 9 more bytes between nodes, and takes one more search of the receipts.

## The earlier attempt's test

Repeats of the case in 7c999900 were reported not to end on one busy core. That did not show again. At that commit, beside a busy loop, 39 repeats passed. One more series of five met a limit of 30 s, 3 s into a repeat.
Each repeat starts a cluster, and takes 4 to 7 s there, so a long series may just have looked stuck. That is a guess.

## Writes that return data

`GETEX`, `EVAL` and a transaction with a write were left out at first. A second model staged them, with a proxy that refused the first call of a pipeline:

| Pipeline | go-redis, redis-py, ioredis | The Go client's `Batch` |
|---|---|---|
| `GETEX` or a script gets `TRYAGAIN`, and a delete follows | The delete ran, and the first call got "a later command on the key went first" | It repeated the first call, and kept the order |
| The same with a transaction (go-redis and ioredis) | The same | It has no such call |
| `GETEX` gets `OOM` | The delete ran | The delete ran |

Nothing took effect out of order, and each error was true. But the item was gone unread.

**The rule.** `COMMAND` already says which commands give out what a key holds, by `access`. Such a write is a link in the chain while an *unlike* write of its key is open behind it: one with another name or script. The next ids name it with `>>`, which the write's own error satisfies, but no refusal.
Without chains the unlike write waits. Once such a write has been given up, the rest of its pipeline sends no unlike one, in later batches too. node-redis kept the end of a long pipeline back until the socket had drained, so that socket now never asks for a pause.

| Option | Why not |
|---|---|
| Chain every write | After one refusal a busy counter or promo would take a round trip for each call. Keys with only like calls now go exactly as before. |
| Let `>` accept errors too | A saved read's error can be for its form alone. The read is then asked again, and must not have been passed. |
| A list of such commands in each package | Three copies, and none knows a new command. |

**Cost.** `INCR` and `EXPIRE` in turn are now chained, and take a round trip for each pair where chains do not work. A delete is refused behind a script of its pipeline that got `OOM`. In `tellers-go-together`, 50 pairs of a failing script and a `ZREM` must fit in ten round trips.
An ioredis sent 2,000 `INCR` and 2,000 `EXPIRE` a second to one key for 5 s, on three cores with its three nodes. Three runs had no error, and their slowest calls took 33, 25 and 37 ms.

**A chained write of two keys.** A tester, which was a model, found that a later write of its second key went beside it, unchained. Before `upgrade finish` the first was then always refused and overtaken. All keys of a chained call now belong to its chain, so that write waits. The case is `chain-of-two-keys`.

**In the simulator.** With `--chains`, and in every other seed from 500,000,000, first attempts are chained, and some of those that they name are held back. 1,500 seeds ran 25,395 chained operations and passed. A register that ignores the link is caught there too.

## One script with two meanings

At first, calls of one script were alike. So one that peeks or deletes by its arguments could pass itself, as could two transactions of the same commands on other fields. No package can tell that from a promo's script, which must not stall.
Now scripts and transactions are alike only if all their words are. The second of two such calls does just what the first would have done. Other commands stay alike by name, since each gives out what it removes.

A promo's pipeline is therefore one long chain. That took two more rules:

| Problem | Rule |
|---|---|
| After one refusal, the rest of the batch took a round trip for each call | Chains rest for 8 round trips, and then their links double with each. `chains-resume` has one refusal among 200 calls, which must take no more than 30 round trips. At a limit, no more than about twice what was served is sent in vain. |
| A call behind a `NOSCRIPT` would get `TRYAGAIN`, and its library would not load the script | `NOSCRIPT` stops no call of its own script. |

To resume at once was not chosen: before `upgrade finish` every other round trip would fail, and pause.

**Cost.** Scripts that share a key but have different first keys cannot be chained, and take a round trip each. So does a pipeline of one script before `upgrade finish`. Behind a call that gets `OOM`, the script's other calls on that key get `TRYAGAIN`.

**What it leaves.** If another client loads the script between a `NOSCRIPT` and a later batch of the same pipeline, that batch runs before the library repeats the first call, as in Redis.
