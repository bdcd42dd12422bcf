# An ioredis's transaction ran without its `WATCH`

**Found by** a tester, which was a model. After one node had restarted, some `EXEC`s of a stock ioredis overwrote a write that came after their `WATCH`.

**Cause.** ioredis drops a node whose connection ends, and sends each command of its slots to another at random. Redis Cluster sends them all on to the owner. Here any node served them, so the guard stayed on another connection.

**Fix.** For ioredis, a cluster port that is not the owner says `MOVED` to every `WATCH` and every step of a transaction. A client port cannot, since plain clients use it, so ioredis is now given cluster ports alone.
It [needs no client port](cluster-clients-miscount-keys.md) any more. For any library, nothing is sent away from a connection that holds a `WATCH` of its slot.

**Tests.** `TestAWatchAndItsTransactionMeetAtTheOwner` and `TestNothingIsMovedAwayFromItsWatch` failed before. "an ioredis that has lost a node keeps its WATCH" runs the library. The script passes with a restart and with a kill.

**What is left.** If the slot moves or the connection ends between `WATCH` and `EXEC`, the library sends the transaction on a connection that looks like any other without a guard. Nor does this help with the cluster ports off.

**Cost.** Each `WATCH` of ioredis looks at the owners first. A pipeline that has other writes beside a transaction shows the `MOVED` to its caller, until the client has read the slots again.

[Showing it one node](nameless-ioredis-loses-its-watch.md) has since replaced this fix.
