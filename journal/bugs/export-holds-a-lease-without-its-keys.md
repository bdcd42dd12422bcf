# An export held a lease without its bound keys

**Found by** a tester, which was a model.

**How it showed.** 200 leases with 20 keys each were released during an export. After an import, dozens were held with only some of their keys.

**Cause.** A release names one key, so the view did not set the lease aside. It had listed the lease, and then took its other keys for ended.

**Fix, tests and cost** are those of [the held lease](export-lacks-a-held-lease.md). From an owner of release 6, a lease is written only if it has the same token before and after all keys are read. The script passes. That rule [lost leases, and has been replaced](export-of-release-6-drops-a-lease.md).
