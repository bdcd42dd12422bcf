# Finding tests that depend on speed or luck

Two full runs of CI in a row failed, each on another old test ([one](bugs/test-takes-a-request-too-early.md), [two](bugs/test-expects-a-whole-scan-in-time.md)). Such a test fails too seldom for plain repeats to find it. So the tests were shaken.

| How | What it finds | Result |
|---|---|---|
| Busy cores, and the test's process stopped for 20 to 200 ms about once a second | Stopwatches, and counts that need speed | One test of the load generator. All of `test/e2e` passed so, at less than half of its usual CPU. |
| The same stops twenty times as often | The same, sooner | That test again, in 1 of 4 runs. Nothing in the client, the courier, the poller or the transport. |
| Single threads held up | Windows of microseconds between two goroutines | The first of those two failures in 4 of 60 runs, and a test of the client in 2 of 22. |

Stopping a whole process keeps its threads in step, so it found no race between them. Reading tests for sleeps found nothing either.

To hold up threads, build with an `-overlay` of Go's own `sync/mutex.go` and `runtime/chan.go`. Before a lock, after an unlock and after a send, sleep in `usleep` one time in twelve, for 0.5 to 4.5 ms and seldom ten times that.
Then let the process run for up to three times as long, so that tests still end. Repeat only the tests that take under a second, some tens of times.

**New tests were the richest ground.** Two of those that were under an hour old failed when shaken 12 and 80 times, and one of them had found [a bug](bugs/deleted-count-starts-again.md).
The first guess for that one was a sleep that was too short. Awaiting the real condition changed nothing, which pointed to the product.
`reads-in-place` passed 120 shaken runs through the agent, so [its one timeout](bugs/busy-client-outwaits-a-dead-connection.md) has no further known cause.

[The list of changed tests](changed-tests.md#later-changes) has each find.
