# Reads between deletes failed at a limit

**Found by** a tester, which was a model.

**How it showed.** At a prefix's limit, a package pipelined pairs of `HGET` and `HDEL`. Every read but the first got `TRYAGAIN`, and the deletes ran, so the items were never seen. Release 6 gives `OOM` there.

**Cause.** The read took an id, and was refused for want of room for its receipt. The delete that was sent with it was not refused, and overtook it. [The earlier fix](package-read-gets-oom.md) helped only if the write was refused too.

**Fix.** No read takes an id. A write always waits for the reads of its key before it. So that long pipelines still end, the Go package no longer counts answered round trips against `ReadTimeout`, as the others did already.

**Not chosen.** To try one read with an id first would still fail when the limit is reached in mid-pipeline.

**Tests.** `reads-between-deletes` failed before in the packages of all three languages. `long-alternation` guards the deadline. The script passes.

**Cost.** Each pair of a read and a write of one key takes a round trip. Under `commandTimeout` or `ContextTimeoutEnabled`, the end of a long pipeline of them may be refused as late.
