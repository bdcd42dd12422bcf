# Redisson stopped renewing sound locks

**Found by** a tester, which was a model. Reading Redisson's `RenewalTask` found the second cause.

**How it showed.** A service that had started in an outage renewed no locks whenever it held two, for the rest of its life. After 30 s another client took one. Apart from that, a lock whose renewal was refused let locks in other slots expire.

**Causes.**

1. Redisson renews slot by slot only if one trial script gets `CROSSSLOT` as it starts. It drops any other error.
2. It then goes through the slots in turn, and a round ends at its first error.

**Fix.** The jar's gate answers the trial itself. I did not put that in the agent, since a frozen agent would have left the same bug.
`ForRedisson.client` gives Redisson's scheduler an executor whose renewals never fail, and go on beside the next after 100 ms. Their replies only say which locks to give up, so "all are held" is the safe one. A `Config` cannot reach the scheduler, which is why the set-up has changed from `Redisson.create`.

**Cost.** Each slot that is down holds a pooled connection for the agent's timeout, in each round. A lock that is gone is renewed in vain until it is unlocked, if replies take over 100 ms.

**What is left.** A socket that closes between Redisson's taking it and its writing the trial has lost its gate. That is by reading, and a matter of microseconds. A lock whose own slot is down for the watchdog's time expires, as with Redis, and its holder is not told.

**Tests.** `startInAnOutage` and `slotDown` in `test/clients/java/src/RedissonOutages.java` failed with the old jar, and the second also with only the gate. The tester's script passes.
