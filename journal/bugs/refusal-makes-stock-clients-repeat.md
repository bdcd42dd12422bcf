# A bare TRYAGAIN made stock clients repeat a pipeline

Row 16. The manual admitted it, and a tester (a model) showed it with `refusal-makes-stock-clients-repeat`.

**How it showed.** A go-redis pipeline held `REG.SET` and `INCR`. On full disks the first got `TRYAGAIN`, go-redis sent the whole pipeline again three times, and the `INCR` ran four times.

**Cause.** `ERR` was put before `TRYAGAIN` and `CLUSTERDOWN` only for plain Redis commands. regrid's own kept the bare words, on the guess that they are never in a stock client's pipeline.
The answers to a run of writes, and early refusals, had code of their own that never masked.

**Fix.** Every reply passes through `finishReply`, which masks both words. The operator's commands unmask `TRYAGAIN` too.
The one exception is regrid's own clients, since [the first version of this fix made them answer wrongly](released-clients-deny-a-write-that-ran.md).

**Test.** `TestNoCommandGetsAnErrorThatClientsRetry` replaces a test that demanded the bare words. It failed before. The script then counted one `INCR` once in all three clients.

**Cost.** A program that matches the first word of a refused `REG.*`, `LEASE.*` or `ONCE` must now look behind `ERR`, and stock clients no longer retry those by themselves. The changelog has the step.
