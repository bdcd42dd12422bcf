# A slow export lacked a refreshed session

**Found by** a tester, which was a model.

**How it showed.** Over connections of 10 Mbit/s, an export lacked renewed leases of 3 s, their bound keys, and sessions that a transaction refreshed.

**Cause, fix, tests and cost** are those of [the held lease](export-lacks-a-held-lease.md). The script passes. Such a key is in the file with the deadline that it had at its slot's moment.
