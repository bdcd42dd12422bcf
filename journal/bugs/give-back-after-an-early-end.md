# A late `GiveBack` refilled the shift after one that was ended early

**Found by** a tester, which was a model.

**How it showed.** A shift with a booking of 200 was ended by `PEXPIREAT` or `DEL`. The next one, under the same key, took that booking back, and granted 800 of 600.

**Cause.** To survive an extension, a shift's booking counted until its own end, whatever count stood beside it. But a count that was extended looks just like one that was cut short and begun again.

**Fix.** One rule for both kinds of quota: bookings belong to the count with the end that they name. They are now one hash, so that `MoveEnd` can take all of them along in one step. A `Book` or `GiveBack` that meets another end, or no count, deletes the hash.
Counts and `Take` are as in release 7, which had no bookings. The other recipes name no booking that outlives its count, and the packages have no quota.

| Also thought of | Why not |
|---|---|
| A key for each booking, and equal ends | No extension could keep them. |
| The count's version as its identity | A new count's version goes on from the deleted one's, as if it had been written. |
| A mark that `Take` changes when it starts a count | Release 7's `Take` would not, and a hot quota would pay for two keys. |

**Cost.** After a bare `PEXPIREAT`, earlier bookings cannot be given back, which errs on the safe side. A period's bookings must fit in one hash.

**What remains.** A count that is lowered by hand is the same period to the script, so its bookings can still be given back. A delete has that effect too if the quota has no end, and a `Take` begins it again. A shift's `Take` [now voids them](late-call-restarts-an-ended-shift.md).
`MoveEnd` to a past time resets both keys. The test is `count-reset-by-hand-takes-bookings-back.sh`.

| Thought of for that | Why not |
|---|---|
| Any `Take` as a script of two keys | The hot quotas would pay, and `SET` would remain. |
| The count must have risen at least as much as its version | That shows a reset only if all takes have one unit, and an import would void all bookings. |
| The count must be at least the sum of its bookings | One `Take` hides the reset. |

**Tests.** The cases `early end` and `quota script` of `TestRecipes`. The case `bookings` now extends by `MoveEnd`.
