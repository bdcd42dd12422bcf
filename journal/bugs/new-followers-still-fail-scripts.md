# New followers still failed scripts

**Found by** a tester, which was a model, after [the first fix](new-followers-fail-others-scripts.md). On nodes 80 ms apart, three followers listed 60 MB each beside 200 light clients. Up to 12 of 1,833 one-line scripts got `TRYAGAIN`, and no `INCR` did.

**Cause.** Every script and transaction waited while its link was jammed or the window was full, and the listings kept filling them again. Turns do not help one that is blocked at its turn.

**Fix.** A short one on a small value passes, as `INCR` does. Once one has made a reply or a change of 8 KiB, all in that shard wait as before, until the queues have cleared.

**Test.** `TestShortTransactionsPassAJamUntilOneTurnsOutLarge`. The tester's script had no error in three runs, of about 2,100 scripts each.

**Cost.** A jam can grow by one batch of each shard. Beside scripts that are large themselves, short ones still wait.

**Not built.** Holding listings back for a waiting script would need agreement among the shards, which share the link.
