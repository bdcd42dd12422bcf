# Many keys in the clients

Nodes run `MGET` and `DEL` [key by key](many-keys.md). The packages took every command to have one key, kept a table of reads, and settled a write by asking that key.
So `MGET a b` could overtake a retried write of `b`, a future `HGETALL` would have got an id, and a `DEL a b` in doubt would have been judged by `a` alone.

## Learning the commands

A package asks `COMMAND` once, and again when it meets a name that the reply lacked. The rules for order then work on sets of keys. Only the commands that a package itself handles are still known by name.

| Option | Verdict |
|---|---|
| The whole reply, as a call of its own before the first command | **Chosen.** It has every retry of any other call, and no later command waits. |
| `COMMAND INFO` for each new name | A round trip at the first use of every name, perhaps in an outage or within a short timeout. Not built. |
| With each link's greeting | It saves that one round trip, but a batch is planned before its link is ready. Not built. |
| One catalog for the process | Short-lived clients would gain, but clusters of two releases would share it. Not built. |

## Deleting many keys

| Option | Verdict |
|---|---|
| One write for each key, each in a lane | Receipts go early, and it works on older nodes. But each key has its own id, and a fence gives it a new one. An error holds one id, and resolving that for another key would say "did not run" of a delete that had. Not built. |
| The whole command under one `ack~lane@micros` | A fence can refuse it for some keys for good. Nodes refuse this from our clients. |
| The whole command under one `lane:micros` | **Chosen.** No fence applies, so a repeat always finishes it, and the id resolves for every key. It costs a receipt on each key for the retry window. |

Such a write is never resolved unasked, so it goes alone, as one under the caller's id does. A package knows it by its shape, a write whose arguments are all keys. An atomic command of that shape would only pay for the receipts.

## Cluster clients

redis-py, node-redis and go-redis split these commands by slot, and give one part's error for the whole. So a `DEL` that had run in part was called refused. The last two split `MSET` too.
Each is shown one node, so the packages have them route by the first key: in Python by two methods, in node-redis by one, and in go-redis by `CommandMetadata`.

## Figures

Milliseconds, with three nodes and the client on four cores of a busy machine. Each cell is the range of three medians, taken in turn with the previous release's package. The noise is larger than any change to single commands or pipelines.

| | redis-py, before | After | ioredis, before | After |
|---|--:|--:|--:|--:|
| One `INCR` | 0.8–1.8 | 0.7–2.2 | 0.6–1.9 | 0.9–1.5 |
| A pipeline of 5,000 `GET`s | 141–163 | 93–175 | 38–83 | 64–81 |
| `MGET` of 5,000 | | 27–39 | | 17–24 |
| A pipeline of 5,000 `DEL`s | 162–205 | 97–211 | 58–98 | 65–99 |
| `DEL` of 5,000 | | 35–54 | | 21–36 |
| A new client's first `GET` | 5–6 | 6–13 | 4–10 | 8–13 |

The last row is the cost of `COMMAND`. Python's `MGET` first took 150 ms: each package read an unfinished value from its start whenever more bytes came, and redis-py writes a long command in pieces of 6 KB. All three now go on from where they stopped.

Running keyv beside the package showed that it brings an older copy of node-redis, which lacks a method that the package wraps. Such copies are passed over.
