# A part of the JavaScript options made a stock client in silence

**Found by** the models that built it; the journal had it as left. A tester, also a model, added the replaced `socket` by reading.

**How it shows.** `new Redis({ host: o.host, port: o.port })`, or `{ ...o, socket }`, sends writes without ids.

**Cause.** The package is one field of the options.

**Fix.** Options that still have the package's other fields, but not its socket, are refused. So is a stock client at an address that was read from options which no client has taken whole.

**A wrong turn.** Without the condition that the address was read, it refused one of our own tests, which makes its options early and a stock client first.

**What cannot be seen.** Fields that are picked after another client has taken the options, or picked from a cluster's, look like a stock client that the program wants. [Only `--require-ids` stops that](stock-client-resends-a-pipeline.md).

A second look built nothing. Getters could tell a pick from a whole copy, which also reads the package's own field. But `new Redis({ host: o.host, port: o.port })` is the same call whether the program has forgotten the package or wants a stock client beside its others, and so is one that follows a log line with `o.host`.
A rule refuses all of those or none. A cluster's addresses are not in its options, so no getter sees them.

**Tests.** Two in `sockets.test.js`, which failed before.
