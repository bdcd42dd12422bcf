# redis-py's cluster clients could not `WATCH`

**Found by** a tester, which was a model (row 35 of the known bugs).

`COMMAND` listed `watch` with no keys, so redis-py could not route it. It now has Valkey's `1 -1 1`, and `COMMAND GETKEYS` agrees. That alone would have uncovered a lost update, so it landed together with [ioredis-subscriber-loses-its-watch.md](ioredis-subscriber-loses-its-watch.md). The test is `lost-guard`.

It uncovered one more thing. If a transaction is an asyncio cluster client's first call, redis-py connects in a thread, on a loop that ends at once. With one node that connection was always the next to be used:
the write ran, and the caller got "Event loop is closed". A connection now closes with its loop, by an asynchronous generator, which a loop finishes as it ends. A task would have done that too, but leaves
a warning behind for each client that is never closed. The test is `test_an_asyncio_cluster_may_begin_with_a_transaction`.
