# The budget ignored `memory.high`, and any change of the cgroup

**Found by** a tester, which was a model, with a mock cgroup. Under a `memory.high` of 512 MiB the budget was 75% of the machine. A CPU quota of one core gave two workers.

**Cause.** The library reads only `memory.max`, and was asked once. Go takes every quota for at least two cores.

**Fix.** The node reads both limits each second, in its cgroup and those above it, and shares the budget out anew. A failed read keeps the last limit: it fails when descriptors run out, which is no time to grow.
A `--max-memory` stands up to the cgroup's whole limit, so that a node which is full at that size loses nothing by the upgrade. `automaxprocs` reads the quota.

**Test.** `TestTheBudgetFollowsTheCgroup` and `TestWorkersFollowASmallCPUQuota`. Their cgroup is plain files, so nothing has shown what the kernel does while a node shrinks, or timed one worker against two under a quota.

**What is left.** The number of workers, and the bound on states that await the disk, stay as they were at the start. Data that is stored stays, whatever the new limit.
