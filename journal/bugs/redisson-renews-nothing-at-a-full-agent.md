# At an agent that was full, Redisson renewed no lock

**Found by** a tester, which was a model, in a review of [the renewals' own connections](redisson-stops-renewing-its-locks.md#with-hundreds-of-slots-down).

**How it showed.** The agent was at `--max-clients`, with no fault. The holder's pool served every call, yet its lock expired after 30 s and a rival took it.

**Cause.** A lane closes when no renewal waits, so each round needed a new connection.

**Fix.** A renewal that gets no lane, or loses it, goes through Redisson's pool. In the test, the agent's refusal answered the `PING` with which Redisson opens a connection. It counts as the reply to the renewal too, for a client whose pings are off. To keep one lane open would help only a client that has renewed before.

**Cost.** While the agent is full, each renewal first tries a connection in vain. If slots are down as well, their renewals hold pooled connections, so with very many of them the locks of sound slots can still expire. That is by reading, and was not run.

**Test.** `fullAgent` in `test/clients/java/src/RedissonOutages.java` failed 10 of 10 times without the fix, and passed 10 of 10 with it. The tester's script passes.
