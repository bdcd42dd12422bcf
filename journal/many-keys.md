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
  That was not enough: a tester showed that they also order a retried pipeline by each command's first key. Such a connection now gets several keys only after `CLIENT CAPA keywise`.

## What is not split

`MSET`, `MSETNX`, scripts and transactions are atomic in Redis, and a split would break that unseen. They get `CROSSSLOT`. Within one slot, [nothing is split](several-keys.md).

## The limit on arguments

It rose from 1,024 to 16,400. The parser keeps nothing of a partial command, and starts anew whenever enough may have come. A command of 16,000 keys that trickled in would have been parsed 16,000 times.
It now asks for at least six bytes for each argument that is still missing, beyond 64.

## Speed

`regrid bench zones` reads 5,000 zones 50 times a second, beside 1,000 adds a second. Five nodes of four cores, three runs of 8 s, no wrong answer. The aim was a median of 10 ms, and it is **missed**.

| Build | Median, ms | p99 | Steal |
|---|---|---|---|
| 67d40b66, one engine a node | 10.0, 15.0, 16.1 | 25 to 47 | up to 2% |
| 085d0d6c, four engines | 13.4, 14.0, 14.8 | 32 to 35 | none |
| The same with 8,192 commands in flight, in turn with it | 11.4, 11.7, 13.1 | 25 to 33 | none |

With 4,096 in flight the last 904 keys wait for the first replies, which costs about 2 ms. That limit was left alone, since it holds for every pipeline, and a flood's share of the window goes by it.

On three shared cores, the node that was asked spent about 11 ms of CPU on each command. A fifth of that was the front's. Two thirds were the engine's, much of it cache misses on each key's route and request.
So the next steps are to let one command's keys all start at once, and then to hand the engine an owner's keys as one batch.

At 2e7f36f2 one run of 3 s had a median of 9.1 ms and a p99 of 19. Among other changes, it [prefetches what a forwarder uses](sparing.md#the-forwarders-cache-misses).

Commands on one key are no slower, as far as the noise shows. Three runs each, in turn:

| | ed15fc2 | 67d40b66 |
|---|---|---|
| The front alone, with a fake engine: ns a pipelined command, median of 12 | 616 (437 to 683) | 609 (519 to 746) |
| `hot-closed`: millions of adds a second | 0.91, 1.05, 1.08 | 1.01, 1.07, 1.12 |

## Checks

Random pipelines give a real Valkey's replies, and `COMMAND`'s key specifications are compared with its own. Under `regrid chaos`, two callers delete eight keys under one id, and between attempts make again
those that have gone. Three planted servers are caught: one that ignores the id, one that skips a key, and one that answers `CLUSTERDOWN` after a delete.
