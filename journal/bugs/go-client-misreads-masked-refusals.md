# The Go client took `ERR CLUSTERDOWN` for a write's own failure

**Found by** a new case of the suite, `grant-in-doubt`. It was in no release.

**How it showed.** After a lost reply and an `ERR CLUSTERDOWN`, a write that had run ended as `ErrNotApplied`.

**Cause.** Nodes had just begun to put `ERR` before these words for `ONCE` too, [so that stock clients do not repeat](refusal-makes-stock-clients-repeat.md). Our clients were believed to look behind it. The packages do, but the Go client did so only for reads, and no case sent it a masked refusal of a write.

**Fix.** It looks behind `ERR` in every reply.

**Test.** `TestOutcomeOfAWrite/masked, in doubt`.
