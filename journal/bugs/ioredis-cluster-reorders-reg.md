# ioredis's `Cluster` sent regrid's commands to any node

**Found by** a tester, which was a model (row 29 of the known bugs).

Two unawaited `REG.SET`s of one key swapped, and the manual told users to await each. Cause, fix and test are in [goredis-cluster-reorders-once.md](goredis-cluster-reorders-once.md).
