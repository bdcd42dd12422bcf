# A stock go-redis got `MOVED` as an error

**Found by** two testers, which were models. After a join, a client with the manual's `MaxRedirects: -1` got it for single commands. In `goredis-cluster-watch-gets-moved`, one with default options got it from `Watch`, whose transaction had run.

**Cause.** A cluster port [said `MOVED`](../moved.md) to every go-redis, but the library does not always follow it.

**Fix.** It gets none. Its source shows that it reads the slots again by itself, by default each minute.

**Test.** `TestClusterPortServesAnyKey`, since [no client gets it now](calls-change-places-at-a-moved.md). Both scripts pass.

**Cost.** After a join or restart, its commands for that node take a hop for up to that minute.
