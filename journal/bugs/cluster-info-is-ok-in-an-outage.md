# `CLUSTER INFO` said `ok` in an outage

**Found by** a tester, which was a model. With two nodes of three dead, the third refused every key, and reported 16,384 slots as ok.

**Cause.** The reply said only whether the cluster was founded.

**Fix.** The node reads one slot of each set of members, and counts that set's slots as ok, failed or, if overloaded, possibly failing. The outcome is reused for 0.1 s, or for 10 ms a read if that is longer.
The state is `fail` only if no slot serves, since ioredis connects to no cluster in that state. The commands that took `ok` for "founded" now look at `cluster_slots_assigned`.

**Test.** `TestClusterInfoCountsTheSlotsThatCannotBeRead`. The script passes.

**Cost.** The command takes a round of reads, and up to 0.8 s in a failover. An ioredis that starts in a full outage connects only after it.
