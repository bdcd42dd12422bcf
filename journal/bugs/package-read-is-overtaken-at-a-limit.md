# Reads between deletes fail at a limit (open)

**Found by** a tester, which was a model.

**How it shows.** At a prefix's limit, a package pipelines pairs of `HGET` and `HDEL`. Every read but the first gets `TRYAGAIN`, and the deletes run, so the items are never seen. Release 6 gives `OOM` there.

**Cause.** The read takes an id, and is refused for want of room for its receipt. The delete that was sent with it is not refused, and overtakes it. [The earlier fix](package-read-gets-oom.md) helps only if the write is refused too.

**Fix.** None has been tried. The tester suggests that a node let a small transaction of reads through at the limit. Its receipts would then need a bound of their own.

**Test.** `test/known/bugs/package-read-is-overtaken-at-a-limit.sh`, which is expected to fail.
