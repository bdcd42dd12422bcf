# After one failure, a shared client refused a key's writes for seconds

**Found by** a tester, which was a model, before any release had it. One JavaScript client read and wrote a counter 10,000 times a second for independent callers.
After one `NOSCRIPT`, all writes got `TRYAGAIN` for 8 s and for 3 s. After an outage they went on failing for 7 s.

**Cause.** A write [must not destroy](../chained-ids.md#writes-that-return-data) what its pipeline has failed to read. The package took all that was waiting for that pipeline, until a batch began with a command that came after the last failure.
A write that was stopped for this counted as a failure too, so steady traffic kept the refusal alive. And the `EVAL` after a `NOSCRIPT` was unlike its own `EVALSHA`.

**Fix.** A pipeline is what is written before the program next waits for an event, and a failure stops only the rest of its own. Scripts are compared by digest.
A caller that waits for an event between two calls never could rely on more: the first may have failed by then, and the second then runs.

| Option | Why not |
|---|---|
| A time for each key, against each call's arrival | It ends the renewal, but a steady failure still stops [other callers](shared-client-refuses-a-full-queues-pops.md). |
| Only the library's own pipelines | node-redis's are calls that are not awaited, and look the same at the socket. |
| Let `NOSCRIPT` stop nothing | A delete behind the script would run before the fallback. |

**Elsewhere.** The Go package forgot a failure only once no command was waiting, which in go-redis's full duplex may not happen while it holds the connection.
There a failure now stops only what had been written by then, and a stopped write sets no new end. A Python connection has one caller at a time, and the Go client keeps failures for one `Run`, so neither had the mistake.

**Tests.** `callers.test.js`, and `TestAFailureStopsNoCommandThatIsWrittenAfterItsReport`. The tester's script then had no failed write, in one run of each form.
