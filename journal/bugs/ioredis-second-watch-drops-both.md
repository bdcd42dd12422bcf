# A `WATCH` under way as ioredis closed its socket lost all guards

**Found by** a tester, which was a model, among the newest fixes.

A socket leaves its guards to the next as it begins to end, and notes that, so as not to leave them twice. A second `WATCH` that was still queued took them back, and the note then kept them from being left again. `EXEC` erased a confirmed write. My fix had this hole.

Taking the guards now clears the note. The test is "a watch outlives a socket that ends during another".

**Later.** In JavaScript, handing guards on had another hole, and was [replaced](ioredis-cluster-exec-unguarded.md).
