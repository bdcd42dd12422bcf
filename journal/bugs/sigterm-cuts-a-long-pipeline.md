# A stopping node cut a pipeline, and its writes ran twice

Row 8 of the known bugs, and the `withdraw` item of row 59. Found by two testers (models), with `sigterm-cuts-a-long-pipeline` and `sigterm-cuts-a-slow-pipeline`.

**How it showed.** Stock go-redis sent 200,000 `INCR`s over a link of 16 Mbit/s while the node got SIGTERM. The node closed the connection in the middle, go-redis sent all of it to the next node,
and 121,000 ran twice, with no error.

**Cause.** Two shortcuts, each of which guessed where a pipeline ends.

| Shortcut | Why it was wrong |
|---|---|
| After half a second, an empty input buffer counted as the end | A node that is quicker than the link has an empty buffer after every packet that ends at a command's end. |
| A connection counted as pipelining only if a write had another call ahead of it | Large writes are each answered before the next has arrived. |

The same mistake stood in three more places, found by reading:

- A connection that lost its password was cut after half a second, whatever it was sending.
- A subscriber whose key could not be read was closed with replies still owed. ioredis and node-redis send those commands again.
- Once input was being dropped, a write that had been held behind a `REG.WAIT` still ran. That made the connection a pipelining one, so its input was taken again, with a hole in it.

**Fix.** One rule (`front/shutdown.go`, `mayEndPipeline`): a connection that has ever sent a write without an id closes only after 200 ms of silence behind a whole command, or after 20 s. If it pipelines, its last reply is kept back meanwhile.
Shutdown and withdrawal share it. A write without an id does not start once input is dropped. The subscriber gets its replies first.

**A trap.** Keeping the last reply back for the whole 20 s would have hung a client that sends `MULTI` and waits for `OK`, since an open transaction never counts as an end. So a reply is kept back only
while silence would end the connection. `TestShutdownLetsATransactionGoOnStepByStep` holds that.

**Tests.** `TestShutdownDoesNotCutAPipelineThatArrivesSlowly`, `TestWithdrawalWaitsForTheEndOfASlowPipeline`, `TestASubscriberThatIsClosedGetsTheRepliesThatItIsOwed` and
`TestAWriteThatWasHeldDoesNotRunOnceInputIsDropped` each failed before. Both scripts then had no write run twice.

**Cost.** During a stop, one reply on each pipelining connection is 200 ms late. A connection that never falls silent holds the stop up for 20 s, and if its password was withdrawn it gets `NOAUTH` for as long, where it was half a second.
Our own clients send ids, and see neither.

**What its tester found.** Three more faults, two of them made by this fix: [a lone reply kept back](sigterm-holds-a-lone-reply.md), [20 s of errors for a lost right](lost-right-refuses-for-20-seconds.md),
and [half a TLS record](sigterm-cuts-a-tls-pipeline.md).

**What no server can do.** RESP does not mark a pipeline's end. A client that stalls for over 200 ms exactly between two commands looks like one that has finished. See [the stock client that resends](stock-client-resends-a-pipeline.md).
