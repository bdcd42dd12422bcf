# An odd argument undid a whole transaction

**Found by** a tester, which was a model.

**How it showed.** `HSET k a 1 b` passed `redis.pcall` and undid a transaction. So did `HMSET`, and extra arguments of `LPOP`, `RPOP`, `ZRANK` and `ZREVRANK`. In Valkey and release 6 they fail alone.

**Cause.** Since [refusals undo a transaction](limit-leaves-half-a-transaction.md), only declared failures fail alone. These six errors were made as the command ran, and were not declared.

**Fix.** They are declared. A reading of the other errors found `redis.sha1hex` with a wrong number of arguments, which ended its script as a limit does. It now raises an error, as in Valkey.

**Test.** `TestAFailureThatRedisGivesTooLeavesTheOtherSteps`, in which the seven cases failed before. `TestProbesAgainstValkey` no longer excuses that error. The tester's script passes.

**Left as it was.** An `EVAL` with a bad number of keys, and an `EVALSHA` of an unknown script, abort their transaction. So do `pcall` without a function, and an error in the handler of `xpcall`.
