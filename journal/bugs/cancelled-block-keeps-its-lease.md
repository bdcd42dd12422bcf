# A cancelled block kept its lease

**Found by** a tester, which was a model, from a field report.

**How it showed.** anyio cancels a task at each of its waits. Under it, 19 of 20 `async with registers.lease(...)` blocks ended with their leases held for all of 60 s.

**Cause.** The block awaited the release in the cancelled task. A cancelled command drops its connection, so the release had to wait for a new one, and was cancelled there.

**Fix.** The release has a task of its own. A shield alone would let the caller go on to close its client or its loop, so the block waits up to a second for that task through any cancellations, and then raises. A waiter's tidying now waits in the same way.
The blocking block started its thread of renewals outside its `try`, and so kept the lease if there was no thread to be had. The blocks of JavaScript and go-redis already release whatever is cancelled. The Go example and the manual's recipe released with the cancelled context, and no longer do.

**Cost.** Under anyio that wait spins the loop until the release is answered.

**Test.** Two tests in `test_leases.py` failed before. With anyio itself, and a client that is closed right after the block, none of 20 leases stayed held.
