# An ioredis `Cluster` ran `EXEC` without its `WATCH` while the old socket drained

**Found by** a tester, which was a model, among the newest fixes.

**How it showed.** A `WATCH` was under way, with a slow command behind it, as the program called `disconnect()` and `connect()`. `EXEC` on the new socket erased a confirmed `INCRBY`, and the guard then hit the next transaction.
The tester suspected that a key's writes could swap in the same way. They did.

**Cause.** A `Cluster` is the one client that opens a socket while its last is still answering. Guards lived in a socket, and were handed on at each kind of close. That was the third hole in the handing on, after
[a second `WATCH`](ioredis-second-watch-drops-both.md) and [node-redis](node-redis-reconnects-without-its-guard.md).

**Fix.** Nothing is handed on. To its caller a client is one connection, so

- the guards are the client's, in one place, as in Python;
- a socket opens only once the sockets that the library has ended have answered all that they were given.

The first alone would not do: an `EXEC` could overtake a `WATCH` that is still queued. "`EXEC` only on the socket that carried its `WATCH`" would be safe too, but would break the promise that a `WATCH` outlives its socket, and leave the order of writes open.

Two things had to follow. An hour's `REG.WAIT` on the old socket would have kept the new one shut, so it ends with `TRYAGAIN`, as on a node. And a duplicate of a node's client would have shared the `Cluster`'s guards, and spent them, so it gets its own.

**What I got wrong.** A `Cluster` got its place from a getter in `redisOptions`. A program that copies those reads the getter itself, so two `Cluster`s from one copy shared their guards, and one's `EXEC` left the other's unguarded.
I found that by reading, a quarter of an hour after it landed. The place is tied to the `Cluster`'s pool. The getter stays for a bundle, where the pool cannot be reached, and where such a copy must not be shared.

**In the other clients.** redis-py and go-redis give each caller a connection of its own. Plain ioredis and node-redis connect only after the close.

**Cost.** `connect()` after `disconnect()` waits for the commands under way, in an outage until their timeout.

**Tests.** In `sockets.test.js`, "a Cluster's EXEC has the WATCH of a socket that is still draining" and "a Cluster's writes keep their order across its sockets". Three more there hold what had to follow.
