# A Java waiter left its lease behind when the agent died

**Found by** a tester, which was a model.

**How it showed.** The agent was killed under `withLease`'s request. The call threw, and the lease stayed granted to nobody for its 10 minutes.

**Cause.** The waiter left the id to the agent, so it had nothing to resolve.

**Fix.** It sends each request under a new id of its own.

**Wrong guesses.** That alone failed the suite's `join-refused`: under a caller's id the agent words `OOM` or `NOPERM` as `UNKNOWN`. The waiter now resolves such an id, and if that gives no reply, asks again under the agent's. That also keeps it working on a machine whose clock is wrong. I had first dated the id by `TIME`, but a user with only the documented rights may not run that.

**Cost.** A UUID's receipt for each request, and two more round trips for one that is refused.

**Test.** `waiterReleases` in `test/clients/java/src/Outages.java` failed with the old jar. The tester's script passes.
