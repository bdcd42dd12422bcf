# A stock client that times out sends a pipeline again

The first item of row 60, which the manual warned of. **No fix in the server is possible,** so it is one of the README's limits.

**How it shows.** A stock client sends `INCR`s without ids, gives up on the connection (its own timeout, a crash of the node, a broken link), and sends them again on another. They count twice.

**Why the server cannot mend it.** Take two histories. In one, a client sends `INCR k`, loses the connection, and repeats it. In the other, a client sends `INCR k` and dies, and a second client sends an `INCR k` of its own.
The cluster receives the same bytes on the same connections at the same times. The first history wants a count of 1, and the second 2. Any rule that drops the repeat loses the second client's write.

regrid promises at most once only to writes with an id. What the server can do is never to provoke the repeat itself: it [does not cut a pipeline](sigterm-cuts-a-long-pipeline.md), and
[words no error so that a client retries](refusal-makes-stock-clients-repeat.md). The packages add the ids, and `--require-ids` refuses writes without them.
