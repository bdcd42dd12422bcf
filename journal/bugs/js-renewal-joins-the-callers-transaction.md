# A JavaScript renewal joined the caller's transaction

**Found by** a tester, which was a model.

**How it showed.** Inside `withLease`, a program with one caller used ioredis's `multi({ pipeline: false })`, and awaited between the steps. `EXEC` had one reply too many, so an `INCRBY` got the renewal's. The block took `QUEUED` for a refusal, and ended with `LeaseLost`.

**Cause.** Renewals went on the program's connection, in whatever state that was.

**Fix.** Renewals have [a path of their own](../renewals-have-their-own-path.md).

**Test.** "stay out of the caller's transaction", in `test/clients/node/leases.test.js`.
