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

**Tests.** The cases `early end` and `quota script` of `TestRecipes`. The case `bookings` now extends by `MoveEnd`.

## A count that is lowered by hand

A quota of 10 had a booking of 6. Its count was set to 0, 10 were taken, and the booking came back, so the period granted 16. A delete did the same to a quota with no end.
This stood among the limits that no fix can lift, because `SET 0` and a take of 10 leave the very state that two takes of 2 leave. That is true only of a `Take` that looks at nothing but the count.

**Fix.** While there are bookings, every call notes in their hash the number that it leaves. A call that finds a lower one voids them. So a lowering is seen before any take can hide it, and `Take`, `Book` and `GiveBack` are one script.

| Also thought of | Why not |
|---|---|
| The count must have risen at least as much as its version | That shows a reset only if all takes have one unit, and an import would void all bookings. |
| The count must be at least the sum of its bookings | One `Take` hides the reset. |
| Any change that the script has not made voids the bookings | So would each take by a program of release 7, and a charge by hand. |
| One hash for the count and the bookings | `GET` and release 7's `Take` would get `WRONGTYPE`. |
| A far expiry of its own for a count with no end | It shows a delete, but no `DECRBY`. |
| An `INCREX` that is refused at 0, and then the script | One id would stand for two commands. |

**Cost.** The `Take` of `Quota` was one `INCREX`, and is now a script, as that of `QuotaUntil` was. On three cores, with 256 callers and the node together, one key took 55,000 to 76,000 a second, in turn with 93,000 to 153,000 by `INCREX`.
A number that is lowered and raised again by other commands, with no call between, counts as never lowered.

**Test.** The case `reset by hand` of `TestRecipes` replaces the known bug's script. Its quotas took the booking back before.
