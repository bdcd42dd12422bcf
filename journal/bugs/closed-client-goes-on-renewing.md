# A closed client went on renewing

**Found by** a tester, which was a model.

**How it showed.** A go-redis or ioredis client was closed under a block that waits for its lease to end. The lease was still held 15 s later, with a time of 2 s.

**Cause.** Renewals have [their own path](../renewals-have-their-own-path.md), which knew nothing of the close.

**Fix.** Each renewal first asks whether the client is closed, and then goes to that client, which refuses it. go-redis has no call for that, so it is given a command whose context has ended. A Python client works on after `close`, so nothing changes there.

**Test.** `TestAClosedClientRenewsNothing` in `test/clients/go`, and "end with the client" in `test/clients/node/leases.test.js`.

**The fix broke circuit breakers.** Another tester, which was a model, showed that go-redis reports that command's failure to `Options.Limiter`, so a block's renewals opened the program's breaker. A client with a limiter now renews through its own pool, as in release 8, where a full pool can cost it a lease. `TestARenewalReportsNoFailureToTheLimiter` shows it.
