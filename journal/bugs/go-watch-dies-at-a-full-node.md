# Watches ended at a node that had no room for them

**Found by** a tester, which was a model (row 39 of the known bugs).

**How it showed.** After a node's death, 10 of 60 watches moved to a full node and ended with `TRYAGAIN`, though the third had room.

**Cause.** Any refusal of `SUBSCRIBE` failed the key's watchers.

**Fix.** `TRYAGAIN` counts as a state that does not come. The node serves the other keys for a second, and is then left. The watch fails after `RetryFor`.

**In the other clients.** The packages gave the refusal to the caller, which ends a JavaScript subscriber when its library subscribes anew. They now move on too. If the connection has other keys, they ask three nodes and then give the refusal, or one key too many would blind all the others.

**Test.** `TestWatchLeavesANodeWithNoRoom`, and the suite's `no-room-to-watch`.
