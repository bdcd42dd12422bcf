# A read of a bound key passed its lease's release

**Found by** a tester, which was a model. One pipeline had slow scripts on a lease, its release, and a `GET` of a bound key. That found the key, in 40 pipelines of 40.

**Cause.** An owner puts off what a step has no time for, in order for each key that is named. The `GET` names no lease. The same mistake let a release pass a read that waited, which then found nothing.

**Fix.** An operation also keeps its place on the leases to which its keys are bound. If a waiting operation binds a key, the last in its queue holds the lease's place.

**Cost.** While commands on a bound key are put off, those on its lease and the lease's other keys wait behind them. Renewals did too, until [a later fix](readers-of-a-bound-key-end-its-lease.md). An owner with a backlog in a slot looks each key up once more.

**Left.** Requests that are sent again, as in a failover, keep their order only for the keys that they name. That is what the manual promises.

**Test.** `TestABoundKeyAndItsLeaseKeepTheirOrderBehindSlowScripts`. Its first two pipelines failed without the fix. The script now finds the key in none of 20.
