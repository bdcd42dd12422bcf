# The readers of a bound key end a working holder's lease

**This is open**, and no fix was tried. **Found by** a tester, which was a model.

**How it showed.** One user flooded a bound key with scripts. The holder also ran scripts that named its lease. Its renewals got `TRYAGAIN`, and the lease was lost. f835d525 did not have it.

**Cause.** It is what [a fix](readers-of-a-bound-key-end-its-lease.md) left. A script could end the lease, so it joins the readers' queue, and takes the lease's own key with it.

The order stays, since without it [a read gives a wrong answer](pipeline-passes-a-leases-end.md).

**Test.** `test/known/bugs/readers-end-a-working-holders-lease.sh`.
