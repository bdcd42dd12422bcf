# A copy takes an empty replica for its source

**Found by** a tester, which was a model (row N13). The primary died during a copy, and returned as an empty replica. 105 of 303 keys were copied, with status 0.

**Cause.** The pool dialled anew after ten idle seconds, and an absent key was taken for a deleted one. The role was asked only at the start.

**Fix.** Every page of the scan and every group of reads ends with `INFO` on its own connection. The run id, the role and the id that a promotion sets must be those of the start. Nothing that was read is written before that.

**A first idea that fails.** One check at the end would give the right status, but a stale replica's values would have been written by then, and the repeat keeps what the cluster has. A check at each dial misses `REPLICAOF`, which closes no connection.

**Cost.** About three more commands for each 500 keys. A source without `run_id` in its `INFO` is refused.

**Test.** `TestACopyFailsIfItsSourceChanges`, whose four cases all failed before. The script passes.
