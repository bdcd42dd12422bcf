# A library connected anew, and `EXEC` ran unguarded

**Found by** a tester, which was a model (row 24 of the known bugs).

**How it showed.** An ioredis client subscribed and ran transactions. An outage between `WATCH` and `EXEC` made the package close the socket, to report the blind subscription. `EXEC` then overwrote a confirmed `INCRBY`.

**Cause.** The guards lived in the socket's session. ioredis and redis-py connect anew without a word, whoever closed the socket.

**Fix.** Guards belong to what the caller holds. They are stamps, so they are as good on the next socket.

- redis-py: to the connection object. Its cluster clients answer a connection error by taking another connection and running the transaction there, so with guards held that error becomes `WatchError`.
- ioredis: a socket that closes leaves them to its client's next one. A `Cluster` replaces the whole node client, so there they are left to the `Cluster`. Nothing in a node's options tells which `Cluster` it is of,
  but each reads `redisOptions` once, so a getter gives each its own place. A session takes them at its first transaction command, since the connection that refreshes the slots would take them otherwise.
- go-redis notices a new socket itself, and aborts. I thought so of node-redis too, [wrongly](node-redis-reconnects-without-its-guard.md).

The JavaScript package also does not close inside `MULTI`, since the remaining steps would run one by one.

**Cost.** A caller that abandons a `WATCH` and reconnects has its next transaction guarded by it, as on a connection that never broke.

**Test.** The case `lost-guard`, which failed for both ioredis clients and all four of redis-py; `test_a_cluster_transaction_does_not_go_on_without_its_watch`.

**Later.** In JavaScript, handing guards on had another hole, and was [replaced](ioredis-cluster-exec-unguarded.md).
