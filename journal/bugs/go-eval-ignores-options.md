# `Eval` and `QuotaUntil` ignored options

**Found by** a tester, which was a model (row 30 of the known bugs).

**How it showed.** `Eval(..., IfVersion(wrong))` overwrote the value, and `Take(500, Max(100))` took 500.

**Cause.** Options are appended as words, and the client left the check to the node. After `EVAL` they are just more `ARGV`.

**Fix.** Calls that take only `WithID` refuse any other option with `ErrInvalid`, before sending. That includes a plain `Quota`, whose `INCREX` would take a `TTL`.

**Test.** `TestBadArgumentsAreNotSent`.

**In the other clients.** The packages have no options for scripts.
