# New followers still fail scripts

**Found by** a tester, which was a model, after [the first fix](new-followers-fail-others-scripts.md). On nodes 80 ms apart, three followers listed 60 MB each beside 200 light clients. Up to 12 of 1,833 one-line scripts got `TRYAGAIN`, and no `INCR` did.

**Cause.** Every script and transaction waits while its link is jammed or the window is full, and the listings keep filling them again.

**Fix.** A short one on a small value passes, as `INCR` does. Once one has made a reply or a change of 8 KiB, all in that shard wait as before, until the queues have cleared.
7c8557b0 first had it. 2e628656 took it out, since it had come too late to be checked. Another model has since read it, tried it as below, and put it back.

| Check | Without | With |
|---|---|---|
| The tester's script, three runs of about 2,000 scripts | 2, 5 and 7 got `TRYAGAIN` | None |
| 60 clients flood with short scripts that each make 200 KB. Scripts served in 5 s, four alternating runs on three shared cores | 3,787 to 5,314 | 2,861 to 5,133 |
| The most that a node had resident in those | 275 MiB | 282 MiB |

The medians of the flood were 5,055 and 5,010. Three earlier pairs, of builds that differed in other commits too, had 10 to 18% fewer with it. So a small cost there is not ruled out.
3,300 fresh seeds with scripts, transactions, followers or squeezes passed.

A tester, a model, saw by reading that `mayPass` looks only at a transaction's first key. One with a large second key does pass, but is then the last to.

**Test.** `TestShortTransactionsPassAJamUntilOneTurnsOutLarge` fails without the fix, and without any one of the three places that note a size. It replaces the known script.

**Cost.** A jam can grow by one batch of each shard. Beside scripts that are large themselves, short ones still wait.

**Not built.** Holding listings back for a waiting script would need agreement among the shards, which share the link.
