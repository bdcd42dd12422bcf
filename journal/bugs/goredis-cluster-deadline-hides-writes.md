# A go-redis cluster pipeline put its context's error on writes that ran

**Found by** a tester, which was a model (row 28 of the known bugs).

One node's connection failed in `HELLO`, go-redis went round again, and at the deadline stamped the error on all commands, also those that other nodes had answered.

A pipeline now has one share: see [goredis-cluster-reorders-once.md](goredis-cluster-reorders-once.md). The test is `pipelineAtItsDeadline`, which fails with the package of 80ced39. The script gives 0 of 240, where it gave 146 or more.
