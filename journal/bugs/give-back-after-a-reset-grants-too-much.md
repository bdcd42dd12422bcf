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

**Cost.** Any other command that changes the count now voids its bookings: a charge by `INCRBY`, or a take by a program of an earlier release. That errs on the safe side. Release 8's bookings have other fields, so neither release gives back the other's: its script would do so unchecked.

**Tests.** The case `refilled by hand` of `TestRecipes`, and `TestBookingsOutliveARestoreThatMovesTheirCountsEnd`, which replaces the known bug's script. Both fail on release 8. The case `reset by hand` had a foreign `INCREX` that left a booking alive; it now takes through the quota there.

## An import voided every booking

**Found by** a tester of this fix, which was a model. I had tested only an import into an untouched cluster, and written "an import over a live count" down as a cost. But any earlier import, or a delete, lifts a slot's floor, and a key below that gets a new version. So a second team's backup lost all its bookings, where release 8 lost none.

**Fix.** An import gives the count and its bookings the same new version. That, with the number that was noted, stands for no change. The tester's proposal had just those two conditions, but a reset and a refill by hand can bring a young count to its hash's version. So the version must also be 2^31 above the noted one, as only an import makes it.

**What is left.** Bookings that were void only by a reset and a refill to the very same number, with no call since, are revived by a restore of that moment. A second tester, which was a model too, [showed it](../../test/known/bugs/import-revives-a-void-booking.sh).

**Test.** `TestBookingsOutliveAnImportThatGivesNewVersions` failed before.
