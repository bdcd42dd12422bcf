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

## With hundreds of slots down

**Found by** a second tester, which was a model. A service held 600 locks, and two of five nodes with three replicas were killed. After 45 s a rival took 226 of the 365 locks whose slots still served.

**Cause.** The first fix gave each slot that was down a turn of 100 ms, so 200 of them made a round outlast the locks. Their renewals also used up Redisson's pool of 64.

**Fix, which replaces the turn and the made-up reply.** The round awaits nothing. Redisson 4.9 only attaches an action to each reply, which gives up the holds that are gone by their ids, and so is safe however late it runs. The jar's future runs that action when the reply comes, and tells the round at once that it is done.
The renewals go into a queue (`RedissonLanes`), and from there over connections of their own, one renewal at a time on each. Those double every 100 ms while renewals wait, by 256 at most and up to 4,096, and close when none waits.

**What I rejected.** Pipelines of many slots. The agent runs only what has come by then as one batch, and a slot that is down holds up the rest of the connection. And a queue with the slots that answered last time in front: in the first round of an outage, that is all of them.

**Cost.** A round opens at least one connection, and in an outage about one for each slot that is down, for the agent's timeout. By arithmetic, 4,096 connections get through 800 such slots a second, and through all 16,384 in 20 s. A much shorter watchdog can still be outlasted then.

**Tests.** `manySlotsDown` in `RedissonOutages.java` failed with the first fix. In the tester's script the rival now took none of 365, and with 6,000 locks none of 3,621.
