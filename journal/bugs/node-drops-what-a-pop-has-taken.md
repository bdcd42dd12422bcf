# A node dropped the replies of pops that had run

**Found by** a tester, which was a model. The manual admitted it in a table of limits.

**How it showed.** A stock redis-py polled empty queues with pipelines of 70 `LPOP`s, at a node of 256 MiB. Then 70 jobs of 1 MB came. It got `UNKNOWN` for 22 to 27 of them, and they were gone, though it read at once.

**Cause.** The node guessed the replies' size from the last ones, which were nil, and started all pops. At its ceiling it then dropped replies, as that was [better than a close](mixed-pipelines-get-readers-closed.md).

**Fix** (`front/room.go`). No reply of a write is dropped any more.

- A stock client's write without an id that can return data counts as the longest reply, 1 MiB. That is a pop, `GETDEL`, `SET ... GET`, a script, or a transaction with such a step or with a read of values. A connection starts a further one only while the node has that much unused, and sets it aside.
- A reply that had room, or that a pop has taken from its key, gets no connection closed at the ceiling. One that takes no byte for 5 s is still closed.
- Reads were dropped too, if a write of their slot had started. Now only a write that destroys their key counts, and that [waits for the read](stock-client-deletes-unread-keys.md). The read is refused or kept before the write starts.

**Weighed, and not built.**

- To keep nil replies from lowering the guess. Small jobs would lower it as well.
- To set room aside for each connection's first write too. A node of 256 MiB would run a few dozen scripts at a time, for all its stock clients together, and one slot's outage would hold up all of them for a second.
- To have the owner refuse a reply over a size that the node names. That would cost no speed, but needs a new field between nodes.

**Cost.** The node's pipelined scripts and pops of stock clients are limited to one for each MiB of that room, and one more for each connection. One connection's scripts on one key, at nodes of 4 GiB on a very busy machine:
140,000, 91,000 and 157,000 a second before, and 60,000, 40,000 and 38,000 after. Pushes and pops in turn: 128,000, 133,000 and 149,000, and then 130,000, 48,000 and 35,000. Writes with ids and regrid's own clients are not limited.

Pops of many connections at once can take a node past its ceiling, by what has just left the stored data, until their clients have read it.

**Tests.** `TestPopsStartOnlyAsTheNodeHasRoomForTheirReplies`, `TestWorkersThatPopAllAtOnceAreNotClosedAtTheCeiling` and `TestAWriteDoesNotStartBehindAReadThatIsRefusedForRoom`. They replace two tests of the old steps.

**What is left.** If hundreds of stock connections each get a long reply from a lone script or transaction in the same moment, and their sockets do not take those, the node closes some at its ceiling. A script can make such a reply from nothing, so to keep them all would have no bound.
