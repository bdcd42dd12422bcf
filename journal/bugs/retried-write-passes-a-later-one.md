# A retried write passed a later one

**Found by** a tester, which was a model, by reading the planner. It then staged it through the agent and the Python package. Recorded fault runs had never met it.

**How it showed.** A pipeline had `SET b`, `INCR a` and `MSET a b`. The `SET` was refused, and the other two ran and lost their replies. The `SET` was then sent again, after the `MSET`. All three were confirmed, and `b` had the earlier value.

**Cause.** Before a write is sent again, the later ones in doubt on its keys are resolved. But `plan` saw only the steps that were due. The `MSET` had gone chained to the `INCR`. Once any chain of the batch has broken there are none for eight round trips, so the `MSET` now had to wait for the `INCR`, was not due, and held nothing back. All three languages had it.

**Fix.** A step in doubt that must wait is due all the same, but only to be resolved. So `plan` sees every write that may have run.
The tester proposed to hold the earlier write until the later one is due. To resolve it at once needs no second list, and settles a lost chain in one round trip.

**Cost.** None without a lost reply. Such a step that had not run takes one question more.

**Test.** `every-mix` in the clients' suite, for the agent, redis-py and ioredis. One model in Go stands in for the nodes, with receipts and chains, so that each language's real planner is tested through its socket.
It runs all 125 pipelines of three commands out of five, through all 125 mixes of five fates for their first three requests, and drawn fates for the next two. Those with a read go again behind a pair that lets the read take an id. The confirmed commands must replay in order to the same replies and data, and no unlike write may run behind a failed read.
Before the fix all three languages failed, with the same trial. It takes 2 to 10 s for each. A run by hand with four commands and four drawn fates passed for the agent, in 92 s. An earlier one was cut off at 200 s on a busy machine, with no failure by then.

**What it leaves out.** A lost reply is an `UNKNOWN`, and no connection breaks, which other cases cover. Many trials share one pipeline, so most meet a broken chain in their second round trip.
A first version allowed no unknown outcome at all. A longer run failed on a read that had been sent twice, as a hedge does on a busy machine, and so was rightly in doubt at an `OOM`. Trials with such an outcome are now passed over.
