# New followers still fail scripts

**Found by** a tester, which was a model, after [the first fix](new-followers-fail-others-scripts.md). **Open.** On nodes 80 ms apart, three followers listed 60 MB each beside 200 light clients. Up to 12 of 1,833 one-line scripts got `TRYAGAIN`, and no `INCR` did.

**Cause.** Every script and transaction waits while its link is jammed or the window is full, and the listings keep filling them again.

**What was tried.** A short one on a small value passed, until one in its shard had made a reply or a change of 8 KiB. The script then had no error in three runs. The change came too late to be checked.

## A fix that awaits a tester

7c8557b0 has it. 2e628656 took it out again, since no tester had tried it, and no search of seeds had ended.

**Fix.** A short one on a small value passes, as `INCR` does. Once one has made a reply or a change of 8 KiB, all in that shard wait as before, until the queues have cleared.

**Test.** `TestShortTransactionsPassAJamUntilOneTurnsOutLarge`. The tester's script had no error in three runs, of about 2,100 scripts each.

**Cost.** A jam can grow by one batch of each shard. Beside scripts that are large themselves, short ones still wait.

**Not built.** Holding listings back for a waiting script would need agreement among the shards, which share the link.

A tester, a model, saw by reading that `mayPass` looks only at a transaction's first key.
