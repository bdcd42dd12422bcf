# A `PING` stalls a large subscriber of the agent

**Found by** a tester, which was a model. **It is open.**

**How it shows.** A client watched 30,000 keys that changed 5,000 times a second. After a `PING` it got about 500 messages a second, many seconds late, and no reply.

**Cause.** While a `PING` is open, each event walks all of the connection's keys (`takeEvent`, `Feed.Current`). It is answered only when no event waits.

**No fix was tried.**

**Test.** [`ping-stalls-a-large-subscriber.sh`](../../test/known/bugs/ping-stalls-a-large-subscriber.sh), expected to fail.
