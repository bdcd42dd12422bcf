# The readers of a bound key end a working holder's lease

**Found by** a tester, which was a model.

**How it showed.** One user flooded a bound key with scripts. The holder also ran scripts that named its lease. Its renewals got `TRYAGAIN`, and the lease was lost. f835d525 did not have it.

**Cause.** It is what [a fix](readers-of-a-bound-key-end-its-lease.md) left. A script could end the lease, so it joins the readers' queue, and takes the lease's own key with it.

The order stays, since without it [a read gives a wrong answer](pipeline-passes-a-leases-end.md).

**Fix.** Queues are no longer joined. Each key has its own, and an operation runs when it is first in all of its keys' (`execute/order.go`). One that could end a lease runs at once. Only if it has really ended one, while earlier commands on a bound key wait, is it undone and put behind those.

**Rejected, by reading.** To have every script wait for the earlier readers, without joining. Under a flood they wait nearly until their deadline, so the script and the renewal behind it would too.

**Tests.** `TestARenewalDoesNotWaitForTheReadersOfABoundKey` failed with a script, a `BOUND` write and a stale release. `TestAScriptThatEndsALeaseTooSoonTakesEffectOnce` covers the undoing. In the script the longest renewal took 15 ms.

**Cost.** An end that comes too soon runs twice, and still waits with the flood. So does a command that names the flooded key itself. Each further key of a waiting command counts 256 bytes toward the backlog's limit, and not 64 or 128.
