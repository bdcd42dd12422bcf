# A slow follower leaked the clients' buffers

**Found by** a tester, which was a model.

**How it showed.** One follower read values of 17 KB slowly. After 30 s the node counted all its 32 MiB for clients as used, and closed every new subscriber and transaction.

**Cause.** A session keeps one shared value in its backlog. That rested on each caller stopping at a full socket, and the loop over a prefix's messages did not. The second value took the first's place, which was never released.

**Fix.** `send` keeps the rule itself: it copies and counts any further value. The loop also stops at a full socket.

**Test.** `TestAnyWriteMayFailOrFallShort` ended with 49,152 bytes counted and no client. The script now ends with none, and no connection is closed.

**Cost.** None.
