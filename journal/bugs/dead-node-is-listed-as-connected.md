# `CLUSTER NODES` called a dead node connected

**Found by** a tester, which was a model. StackExchange.Redis dials every node that is not flagged `fail`, so with one frozen it took 5.1 s to connect, and not 0.2.

**Cause.** The flag followed the map's state `out`. That comes after ten minutes, and never where there are only as many nodes as replicas.

**Fix.** A node is flagged when it owns no slot and the node that is asked does not hear it. Silence alone would flag an owner at every hiccup, and clients stop using a flagged node's slots.
In a large cluster most nodes never hear each other, so there it counts only if the map wants it to own a slot.

**Test.** `TestClusterClientsGetEachKeyOnceHoweverOldTheirView` waits for the flag to come and to go.

Beside it, `CLUSTER INFO` gained `cluster_slots_ok`, `cluster_slots_pfail` and `cluster_slots_fail`, which Spring Boot's health check reads (`TestClusterCommands`). They say only that the cluster is founded, as `cluster_state` does.
