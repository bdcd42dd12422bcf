# Calls changed places at a `MOVED`

**Found by** the author of [that advice](../moved.md), a model, as one of its costs. While nodes joined, an ioredis's pushes on one list came out of order.

**Cause.** Once a client has changed its table, a new call goes straight to the owner, while an earlier one is still on its way by the old node.

**Fix.** No node says `MOVED`, so none makes a client change its table. That of ioredis [never changes](nameless-ioredis-loses-its-watch.md) while its connection lasts.

**Test.** `TestClusterPortServesAnyKey` failed before. The script passes.

**Cost.** node-redis reaches a new node through the others, until one of those has been away for 5 s. A library that reads the slots by itself can still reorder calls then, as with Valkey.
