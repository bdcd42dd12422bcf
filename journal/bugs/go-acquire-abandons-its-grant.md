# Waiters that gave up left the lease granted to nobody

**Found by** a tester, which was a model (row 34 of the known bugs).

**How it showed.** With equal time-outs, the first in line is the one whose time is nearly up. 44 requests were served in 40 s, and nobody for 38 s of them. After the fix it was 610, with no gap of a second. Four more runs, which shared three cores with eight other scripts, served 416 to 601, with gaps of up to 1.8 s. I did not trace those.

**Cause.** `Acquire` returned `ErrUnknown`, and nobody settled the grant.

**Fix.** A waiter owns what it has started. After any failure it resolves a grant or a join that is in doubt, releases the grant, and leaves the line, and it goes on through an outage for the lease's time. A grant that came too late to use is released too. At first the error still had the grant's id, which was [a bug of its own](go-acquire-id-gives-a-released-lease.md).

**In the other clients.** All had it after an outage, and asyncio also at a cancellation. A cancelled library call leaves no id, so in asyncio and go-redis a waiter's writes run on beside their caller, and the clean-up waits for them.

**Test.** The suite's `grant-in-doubt`, which failed in every client, and `grant-under-way`.

**What is left.** A `KeyboardInterrupt` in the middle of a blocking Python client's `LEASE.ACQUIRE` is like a crash: the lease runs out by itself.
