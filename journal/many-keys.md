# Many keys in one command

## The problem

`MGET a b` and `DEL a b` were refused. Rails and keyv hide that error and report misses, and cluster clients that group keys by slot worked until two keys shared one.

## Where to split

| Option | For | Against |
|---|---|---|
| A job, as for `SCAN`, that submits all keys and waits | Twenty lines | It starts only when the earlier commands have ended, and holds up the later ones, so a pipeline of such commands takes a round trip each. It passes by every limit on requests and replies: 16,384 values of 1 MiB. |
| A new operation that carries an owner's keys together | Fewer requests | A new message between nodes, with its own rules for resending and order. 5,000 keys lie in 4,300 slots, each with its own epoch and confirmation. |
| **A call for each key, in the connection's own line** | Order, pacing, deadlines, the bound on expected replies and lent ids all hold as they are. Nothing is new between nodes, so it works during an upgrade. | 4,096 keys are in flight at most, and a new connection starts with 16. |

Only the last was built. The keys start as the connection has room, later commands wait until all have started, and replies are joined as they reach the head of the line.
A command on one key pays two tests of a pointer: the split is found on the path that used to give the refusal.

## Ids

`ONCE id DEL a b` is the same operation as `ONCE id DEL a`, on each key. So each key has its own receipt, the sum is the same at every repeat, and a caller can go on key by key.

- A key that is named twice is deleted once. Otherwise the second delete finds the first one's receipt, and counts it again.
- An error may say that nothing ran only if no key ran or had a receipt. `NOTAPPLIED` also says that nothing ever will, so it needs every key's word.
- A delete goes on past a failed key, so that each attempt gets as far as it can. A read stops.
- **The released clients would have given wrong answers.** They settle a write in doubt by `REG.RESOLVE` on its first key. That key's 1 would have been the count, and its `NOTAPPLIED` would have sent
  the others again under a new id. So a connection that has sent `CLUSTER ID` is refused several keys under an `ack~` id, and today's clients give each key a lane.

## What is not split

`MSET`, `MSETNX`, scripts and transactions are atomic in Redis, and a split would break that unseen. They get `CROSSSLOT`, or the old error within one slot. That error does not advise a hash tag, which would not help yet.

## The limit on arguments

It rose from 1,024 to 16,400. The parser keeps nothing of a partial command, and starts anew whenever enough may have come. A command of 16,000 keys that trickled in would have been parsed 16,000 times.
It now asks for at least six bytes for each argument that is still missing, beyond 64.

## Checks

Random pipelines give a real Valkey's replies, and `COMMAND`'s key specifications are compared with its own. Under `regrid chaos`, two callers delete eight keys under one id, and between attempts make again
those that have gone. Three planted servers are caught: one that ignores the id, one that skips a key, and one that answers `CLUSTERDOWN` after a delete.
