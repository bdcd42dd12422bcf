# At a prefix's limit, a shared client refused the pops that would give room

**Found by** a tester, which was a model, before any release had it. Producers pushed by a script 1,000 times a second and got `OOM`. A consumer on the same ioredis had 486 of 655 pops refused.

**Cause.** A script that is given up stops the unlike writes of its key in the rest of its pipeline, and all callers of a JavaScript client counted as one pipeline.

**Fix.** A pipeline [ends when the program waits for an event](shared-client-refuses-a-key-for-seconds.md). A script also starts a chain only for a write of its own pipeline, since each refusal in a chain costs a round trip.
So a refused script can be overtaken by another caller's write, and then gets `TRYAGAIN`, as in release 7.

**What it leaves.** Callers that one event wakes look just like one caller that does not await. So do those in one turn of the event loop under node-redis, and those that wait together in go-redis's `AutoPipeline`.
Their pops are still stopped. To let every pop through would lose an item behind a script that peeks, so the manual says to give consumers their own client.

**Test.** `callers.test.js`. The tester's script then had 0 of 463 pops refused, in one run.
