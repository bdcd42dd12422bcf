# A failed `Acquire` still took its lease

**Found by** a tester, which was a model.

**How it shows.** All nodes pause for longer than the lease's time. The request then runs, and nobody releases it.

**Cause.** The waiter gave up resolving after that time, and the packages after 30 s.

**Fix.** With a request in doubt, all four go on until the register answers. A process that ends first leaves the lease to expire.

**Tests.** `grant-after-a-pause` failed for every client. The script passes.
