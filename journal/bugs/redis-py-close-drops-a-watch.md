# redis-py lost its `WATCH` when another thread closed the pool

**Found by** a tester, which was a model.

The package put the close off until the reply had come, so redis-py saw no error, connected anew at `MULTI`, and overwrote a confirmed write. Fix and test are in [ioredis-subscriber-loses-its-watch.md](ioredis-subscriber-loses-its-watch.md).
