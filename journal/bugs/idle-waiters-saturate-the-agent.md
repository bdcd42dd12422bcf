# Idle waiters saturate the agent

**Found by** a tester, which was a model. **It is open.**

**How it shows.** Beside 4,000 idle `BLPOP`s, an `INCR` through an agent of one core took over 100 ms in place of 0.3.

**Cause.** Each waiter's connection has a watchdog that fires every 3.75 ms while a reply is owed (`client/silence.go`).

**No fix was tried.** Nothing can be overdue before the waiter's hold is over, so it could sleep until then.

**Test.** [`idle-waiters-saturate-the-agent.sh`](../../test/known/bugs/idle-waiters-saturate-the-agent.sh), expected to fail.
