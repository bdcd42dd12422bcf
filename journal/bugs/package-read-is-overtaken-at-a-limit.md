# Reads between deletes failed at a limit

**Found by** a tester, which was a model.

**How it showed.** At a prefix's limit, a package pipelined pairs of `HGET` and `HDEL`. Every read but the first got `TRYAGAIN`, and the deletes ran, so the items were never seen. Release 6 gives `OOM` there.

**Cause.** The read took an id, and was refused for want of room for its receipt. The delete that was sent with it was not refused, and overtook it. [The earlier fix](package-read-gets-oom.md) helped only if the write was refused too.

**Fix.** Such a read is sent twice, first as it is. If its transaction is refused, that first reply counts. The Go package also no longer counts answered round trips against `ReadTimeout`, like the others.

**What failed.** In e0ce76c4 no read took an id, which [stalled busy keys](hot-key-stalls-a-js-client.md).

**Not chosen.** To try one read with an id first would still fail when the limit is reached in mid-pipeline.

**Tests.** `reads-between-deletes` failed before in the packages of all three languages. `long-alternation` guards the deadline. The script passes.

**Cost.** One more read for each that takes an id. If the connection is lost at a limit, the read has no saved reply, and gets `TRYAGAIN` as any overtaken command does.
