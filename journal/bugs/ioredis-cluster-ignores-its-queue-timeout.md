# An ioredis `Cluster` ignored `commandTimeoutIncludesOfflineQueue`

**Found by** the models that built it; the journal had it as left.

**How it shows.** One that has never connected keeps its commands waiting.

**Cause.** The package takes `commandTimeout` away from ioredis.

**Fix.** It empties the `Cluster`'s offline queue at that time, as it does a plain client's.

**Tests.** One in `sockets.test.js`, which timed out before.
