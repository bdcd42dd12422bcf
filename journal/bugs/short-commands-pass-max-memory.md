# Short commands that make large values take a node past --max-memory

**Found by** a tester, which was a model, on [the fix for garbage](garbage-outruns-the-collector.md). **Mended** by [reserving](../reserving.md). The build before that fix has it too.

**How it shows.** Three nodes of 256 MiB share five cores, and are at least 40% full. 200 clients pipeline `SETRANGE key 1000000 x` and `DEL key`. The peak was 262 to 291 MiB, in six runs of six.
Scripts that make and drop 7 MB of strings gave 264 to 290, with `GOMAXPROCS` at three times the cores. With 50 clients, or at 512 MiB, the nodes stayed within their budget.

**Cause**, by reading and from the collector's trace. The backstop limits the bytes of requests, and these have few. The heap is weighed between turns, and one step can run many of them.

**Test.** `TestShortCommandsThatMakeLargeValuesStayWithinTheBudget`.
