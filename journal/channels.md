# Channels

## The problem

Redisson's lock could lock and never unlock, since its script publishes. asynq could not cancel a task. `SUBSCRIBE` already meant "watch this key", and may skip states, which a message must not.
The promise: each message after the confirmation, once and in order, through failovers, or a close. And nothing may grow with history.

## Where messages live

| Option | Verdict |
|---|---|
| Pass them from node to node, unstored | Not built. A failover loses some and nobody can tell, so every failover would close every subscriber. A script's message could outlive the script's undoing. |
| A register in a key space of its own | Not built. An operation's further keys have no space, so groups, order, receipts and `REG.RESOLVE` would each need one. |
| A register under a derived name, as a waiting line has | Not built. The receipt must lie at the name that the client knows, so each `PUBLISH` would be a bundle of two keys. |
| **A register under its own name, of a new type** | Ids, order, rights, limits, bundles and undos apply as they are. The price: a name is a key or a channel, never both at once. |

A string would be copied and compared in each batch, and holds 1 MiB, which one pipeline of large messages overruns before any node has read it. So it is a list: a message rewrites one leaf.

## Knowing that nothing was missed

The first design had a channel expire 5 s after its last message, and a node assume a gap after 3 s without an answer. That fails for a standing watch. Its answer can lie in a paused node's socket
for any time, and afterwards "expired" looks the same as "more messages, and then expired". The slot's base version does not tell them apart either, since other keys raise it. Reads that do not stand would cost two a second for each idle channel.

So **the listeners keep the channel alive**, by a write every 15 s that gives it another minute. Messages are numbered from the register's version at its making, and each raises the version. A channel that is made anew therefore starts above all earlier numbers,
and a reader needs no clock: its number is within the log, or it has missed something. Clocks only decide how long messages are kept.

This had a gain that I had not looked for. **A channel that is absent has no subscriber, so its messages need not be stored.** An uncontended unlock writes nothing for its message, and `PUBLISH` can answer 0 or 1 where the design had a constant 0.
The costs: the first subscription waits for a sync, it is refused when memory is full, and there can be no patterns.

## Clients that outlive their node

To close the library's connection at each failover would keep the promise, but a Redisson waiter that misses its message sleeps until the lock's time is over.

| Option | Verdict |
|---|---|
| Watch the channel as a key, and fetch its messages at each change | Not built. It adds a round trip, and a read for each client and message. |
| The client fetches what it has missed | Not built. Three clients would each need the merging. |
| A feed of its own for each resumed subscriber | Not built. An owner keeps one standing watch for a node and a key, so two would wake each other for ever. For the same reason it now tells a key's watch from a channel's. |
| **The client names its number, and the node's one feed rewinds** | Those who are further on wait until it has caught up. A client only compares two numbers. |

The start comes *before* the confirmation. Behind it, a client would have had a confirmed subscription without a number for a moment.

The go-redis package repeats a message that a slow reader may have dropped. That is right for a state, and would have doubled a message, so channels are left out of it.

## Rights

An owner knows no users, and a users file of release 7 with `EVAL` may lack `PUBLISH`. So a script that might publish counts as one that [roams](undeclared-keys.md), and carries its user's channel patterns.

## What the libraries showed

Redisson needed nothing else. asynq's `GetQueueInfo` calls `MEMORY USAGE` in a script, which a first trial had not reached.
