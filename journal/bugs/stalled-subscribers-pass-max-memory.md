# Subscribers that stopped reading passed --max-memory

Part of row 42. Found by a tester (a model), with `stalled-subscribers-pass-max-memory`.

**How it showed.** A key of 1 MB changed 50 times a second, while 600 subscribers joined one after another and did not read. The node took 630 MiB of its 256, and evicted nobody. Under `ulimit -v` it crashed.

**Cause.** A large value waits in a backlog without being copied, and cost its connection nothing since the feed counted it. But the feed moves on, and each stalled connection kept another old value alive.

**Fix.** A value counts toward the connections' held bytes for as long as any backlog has it, once for all of them (`front/shared.go`). For eviction each has its share. To charge each the whole
would have evicted a thousand healthy watchers of one large key.

**Tests.** `TestValuesThatStalledSubscribersKeepCountOnceEach` failed before. `TestSlowSubscriberCostsOneValue` had demanded that the count stay *below* one value, which was the bug; it now allows one value and 16 KiB.
The script then peaked at 125 MiB, with 568 evicted.

**Cost.** A lock and a map entry when a large value does not fit the socket.
