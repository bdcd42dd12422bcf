# `async with` on a cluster's pipeline raised an error without the id

**Found by** the models that built it; the journal had it as left.

**How it shows.** An asyncio `RedisCluster` that has never connected enters the block in an outage.

**Cause.** redis-py connects there, before it has any command.

**Fix.** For the package's clients, entering connects nothing. The commands do.

**Tests.** `test_unconnected.py` failed before.
