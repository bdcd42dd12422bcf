# `registers` overtook ioredis's auto-pipeline

**Found by** a tester, which was a model (row 29 of the known bugs).

Its commands skipped the auto-pipeline, so `client.set` and then `registers.set` ended with the first value. Sending them through it would have mended only that: `multi` skips it as well, and a `Cluster` keeps reads and writes in separate ones.

The package turns `enableAutoPipelining` off. It sends what has come in one batch anyway. The test is "ioredis's own timers and auto-pipelining stay out of the way".
