# No write of the Go client succeeded when replies took 2 s

**Found by** a tester, which was a model (row 37 of the known bugs).

**How it showed.** With three nodes, 8 of 8 writes ended as `ErrUnknown` after 32 s. `Dial` could fail too.

**Cause.** An attempt was withdrawn after 1.25 s of silence if another node was up, and the late reply to the last one had always just marked one as up.

**Fix.** A call that has met one silence waits, at its next attempts, until the connection counts as dead, which is after 3 s. Hedges still go beside it. `Dial`'s second round does the same.

**Test.** `TestSlowNetworkWithSeveralNodes`.

**Cost.** A call that meets two frozen nodes in turn, with no budget left for a hedge, waits 3 s at the second.
