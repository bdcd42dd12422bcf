# node-redis ran `EXEC` without its `WATCH` on a new socket

**Found by** a tester, which was a model, among the newest fixes.

**Cause.** I had left guards to node-redis's own check. That misses a `WATCH` from `sendCommand`, and an `exec` that is called while `connect` is under way. Both erased a confirmed write. The suite's driver awaited the connection, and so hid it.

**Fix.** A node-redis client inherits its guards too. When the library does notice and throws `WatchError` by itself, the inherited guards are dropped, or they would abort the next transaction. Sending `UNWATCH` for that could have cleared another caller's new guard.

**Test.** "a watch outlives a socket that node-redis does not notice", and "node-redis's own WatchError spends the guards". `lost-guard` reaches that error only by timing.
