# A script or a scan overtook a Go batch's writes

**Found by** a tester, which was a model.

**How it shows.** `Set`, `Set`, `Query("EVAL_RO", ...)` on one key: the script misses the write.

**Cause.** [The guessed key](go-commit-resolves-at-the-wrong-key.md). So it was for the later keys of `MGET`, and for `SCAN`.

**Fix.** A call has all its real keys. One with none, or with unknown ones, has a stage of its own, which costs a round trip.

**Tests.** `TestAGoBatchKeepsTheOrderOfSpelledCommands` failed for all three. The script passes.
