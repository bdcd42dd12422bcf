# Short commands that make large values take a node past --max-memory

**Found by** a tester, which was a model, on [the fix for garbage](garbage-outruns-the-collector.md). **Mended** by [reserving](../reserving.md). The build before that fix has it too.

**How it shows.** Three nodes of 256 MiB share five cores, and are at least 40% full. 200 clients pipeline `SETRANGE key 1000000 x` and `DEL key`. The peak was 262 to 291 MiB, in six runs of six.
Scripts that make and drop 7 MB of strings gave 264 to 290, with `GOMAXPROCS` at three times the cores. With 50 clients, or at 512 MiB, the nodes stayed within their budget.

**Cause**, by reading and from the collector's trace. The backstop limits the bytes of requests, and these have few. The heap is weighed between turns, and one step can run many of them.

**Test.** `TestShortCommandsThatMakeLargeValuesStayWithinTheBudget`.

## One run in five still had 264 MiB

A line of output at each new peak showed the terms: 21 MiB of program, 98 to 110 of table, and up to 132 in Go's runtime, where the workers were to stop at 119.

- Beside so large a table, that stop lay at the very end of the budget. But each worker ends its turn first, and they had allocated up to 13 MiB more by then.
- By reading: the table's size was up to a second old. This load grows it by 60 MiB, and the margin for that is 32.

**Fix.** The stop lies at least 12 MiB below the budget, and each glance reads the table's size from a counter.
In five runs each, in turn and with `GOMAXPROCS=16`, the peak was 248, 248, 237, 248 and 246 MiB before, and 234, 234, 243, 240 and 233 after. As many commands were done.
The 264 itself did not come again, in 14 runs without the fix. The tests are `TestWorkersStopWhileTheBudgetStillHasRoomForTheirLastTurns` and `TestTheProcessCountsWhatItsArenasHaveMapped`.
