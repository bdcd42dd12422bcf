# A node that returned on release 5 spoiled exports

**Found by** a tester, which was a model.

**How it showed.** An upgrade was finished without one node, which came back on release 5. Whole exports failed with a syntax error, and some of one hash tag held half a transaction.

**Cause.** Such a node refuses every request, but parses it first. The exporter took its error for `NEWCUT` as the cluster's word that no view is needed, and read the slot through other nodes.

**Fix.** The Go client believes that a query is misspelled only once the same node has read a slot's floor. Otherwise it tries another. A node of release 5 that serves shows that the cluster is still at version 5.

**Test.** `TestOnlyANodeThatServesCanCallAQueryMisspelled`. The script passes.

**Cost.** A misspelled query takes a second round trip, and in an outage gets the outage's error.
