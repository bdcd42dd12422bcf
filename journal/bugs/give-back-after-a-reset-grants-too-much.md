# A quota granted too much after a reset

**Found by** a tester, which was a model. The journal [had admitted it](give-back-after-an-early-end.md#a-count-that-is-lowered-by-hand) as a cost.

**How it showed.** A quota of 10 had a booking of 6, and was reset to 0. A program of release 7 took all 10. The old booking was then given back, and 6 more were taken.

**Cause.** Bookings were void only if the next call found a lower number, or another end. Other commands could lower the count and raise it again between two calls.

**Fix.** The bookings note the count's version after each call, and are void beside any other. That one comparison replaces those of the number and of the end. A version never repeats, also across a delete.
The earlier entry had turned the version down as the count's *identity*, since a new count's goes on from the deleted one's. As a witness of *no change* it is exact.

It also mends [the restore that voided bookings](deleted-count-starts-again.md#a-restore-can-void-bookings): a new cluster keeps the version, whatever becomes of the end.

| Also thought of | Why not |
|---|---|
| Void them if the number differs at all | A reset and a take of just the booked 6 leave the same number. |
| Allow one foreign write that has not lowered it | It keeps a single charge by hand harmless, but not two, which nobody could rely on. |

**Cost.** Any other command that changes the count now voids its bookings: a charge by `INCRBY`, a take by a program of an earlier release, or an import over a live count. That errs on the safe side. Release 8's bookings have other fields, so neither release gives back the other's: its script would do so unchecked.

**Tests.** The case `refilled by hand` of `TestRecipes`, and `TestBookingsOutliveARestoreThatMovesTheirCountsEnd`, which replaces the known bug's script. Both fail on release 8. The case `reset by hand` had a foreign `INCREX` that left a booking alive; it now takes through the quota there.
