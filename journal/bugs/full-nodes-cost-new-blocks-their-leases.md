# Full nodes cost new blocks their leases

**This is open.**

**Found by** a tester, which was a model.

**How it showed.** Every node was at `--max-clients`. A Python and a JavaScript client that were connected had all their calls served, and each lost the lease of a new block. The holder is told.

**Cause.** Renewals have [their own connection](../renewals-have-their-own-path.md), which is opened at the first one.

**Why it is open.** Falling back on the program's connection would bring back [a renewal inside the caller's transaction](js-renewal-joins-the-callers-transaction.md), which gives wrong replies. Connecting before the lease is taken would refuse such a block at once, and cost each short one a login. Neither was built.

**Test.** [Expected to fail](../../test/known/bugs/full-nodes-cost-new-blocks-their-leases.sh).
