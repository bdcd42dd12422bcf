# Lettuce confirmed writes that were only queued, and timed a transaction's steps

**Found by** a tester, which was a model. The third case was a known limit, from [an earlier fix](lettuce-tears-transactions.md).

**How it showed.**

- After a `multi()` had timed out at a frozen agent, each `set` returned without an error and never ran.
- A Spring transaction that stayed open for 8 s committed, and threw a timeout.
- An asynchronous caller that did not await a failed `MULTI` or `WATCH` had its steps run alone, or unguarded.

**Cause.** `MULTI` and each step were requests of their own, each with its own timer and its own way to fail. After a failure, Lettuce, the socket and the caller could each have another idea of whether a transaction was open. The gate saw only what reached a socket.

**Fix.** The jar's client keeps a transaction back until `EXEC`, in a writer that sees all of a connection's commands. `MULTI` cannot fail. The socket's gate then writes the whole at once, if each `WATCH` has passed through that same gate. Only `EXEC` is timed, and its steps fail with it, or when the connection is closed. The agent keeps steps until `EXEC` anyway, so nothing is learned later than before.

**What I rejected.** Closing the socket when `MULTI` fails, and refusing what follows. A caller that saw the failure goes on with plain commands, and one that did not goes on with steps. Nothing tells the two apart.

**Cost.** A nested `MULTI` answers `OK`, and aborts at `EXEC`: if it failed, Lettuce would take the transaction to be over. A `WATCH` that failed aborts the next transaction unless `UNWATCH` is sent, as the agent has it. A synchronous transaction saves a round trip.

**Tests.** `test/clients/java/src/LettuceOutages.java`, whose cases failed with the old jar. The tester's two scripts pass.
