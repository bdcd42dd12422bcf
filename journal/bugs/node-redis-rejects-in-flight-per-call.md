# `rejectInFlight` passed for single calls

**Found by** a tester, which was a model.

**How it shows.** `withCommandOptions` sets it. `INCR` fails with no id, and takes effect.

**Cause.** Only the client's options were checked.

**Fix.** Each command, pipeline and transaction is checked too.

**Tests.** One in `sockets.test.js` failed before. The script passes.
