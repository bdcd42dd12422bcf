# An ioredis that gives no name loses its `WATCH`

**Found by** a tester, which was a model. After one clean restart, 67 to 89 of 600 `EXEC`s overwrote a confirmed write. So did those of any ioredis with the cluster ports off, or whose slot moved.

**Cause.** ioredis picks a node for each command anew, by a table that changes, and at random once it has dropped a node. [The first fix](ioredis-cluster-exec-loses-its-watch.md) said `MOVED`, which took a cluster port and `CLIENT SETINFO`.

**Fix.** It is shown one node, the one that it has asked, by its client port. It asks only nodes that it knows, so it stays there until the connection ends, and then starts again from its first addresses.
A refusal at cluster ports, to end older lists, [did harm](refusal-parts-ioredis-from-its-watch.md).

| Does ioredis 6.2 keep its `WATCH`? | Valkey Cluster 9.1 | One Valkey | f835d525 | Now |
|---|---|---|---|---|
| A node has restarted before it | Yes | | No | Yes |
| The slot moves before `EXEC` | No | | No | Yes |
| The connection ends before `EXEC` | No | No | No | No |

**It still goes by a name:** that of the connection on which the library reads the slots. No option turns that off in ioredis 4.17, 5.7 and 6.2, or in iovalkey, and it counts even if it is refused. All four were run through restarts, and through an upgrade.
The only rule without any name is to show every client one node, so that none would go to a key's owner. `MOVED` for all is not one: [go-redis shows it to its caller](goredis-without-redirects-gets-moved.md), and it does not help when a slot moves.

**No fix is possible for the last row.** In one run, a client sends `WATCH`, loses its connection, and sends `MULTI` on a new one. In another, the first client ends for good, and a second on that host sends a transaction that needs no guard.
Every node gets the same bytes, and the second must run.

**Tests.** `TestIoredisIsShownOnlyTheNodeThatItAsks` failed before. `scan.test.js` runs the library. Both scripts pass.

**Cost.** Most of its commands take a hop. With one address it waits for that node to return, and it stays with a node that is cut off. While it has a list of release 6, it has that release's fault.
