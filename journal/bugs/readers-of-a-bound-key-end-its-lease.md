# The readers of a bound key ended its lease

**Found by** a tester, which was a model. f835d525 did not have it.

**How it showed.** A user who might only read one bound key flooded it with scripts. The holder's renewals got `TRYAGAIN`, and the lease was lost with all its keys.

**Cause.** [An earlier fix](pipeline-passes-a-leases-end.md) gave a bound key one queue with its lease.

**Fix.** The order is kept on a name for the lease's end. A bound key's commands hold it, and so do those that could end the lease or bind a key to it. Renewals, reads and acquisitions do not.

**Test.** `TestARenewalDoesNotWaitForTheReadersOfABoundKey` fails without the fix. The script passes.

**Cost.** A script, a transaction or a `BOUND` write that names the lease still waited with its bound keys, and a later renewal behind it, until [another fix](readers-end-a-working-holders-lease.md).
