# A shift's quota was granted twice beside a step of the clocks

**Found by** a tester, which was a model. The slot [remembers the ends of counts that have expired](other-counts-start-again.md), and these got past that.

| How it showed | Cause | Fix |
|---|---|---|
| The clocks jumped past a full shift's end, a call named the next shift, and they were put right. The first shift granted 600 more. | The script deletes a count that has outlasted its end, and a delete left no trace. | Any delete of a count whose end the clocks have passed records its ends, as an expiry does. Released clients are covered. |
| A shift was ended early. After both ends the clocks stepped back, and a booking with the old end got 600 more. | Only the hash of moves had that end, until a second after it. | `MoveEnd` leaves a count that expires at the former ends. The slot takes that over within a retry window, which is a day at most, so the hash stays for 25 hours. |
| A full shift was extended just after its end, or after that and a step back. It reported success, and granted 600 more. | `MoveEnd` read whole seconds, and took an absent count for an unused one. | It reads milliseconds, and first tries to make the count, which the slot judges. |
| As the second, if the end was moved in its last 2 s. Its test failed one run in four on busy cores. | The count for the former ends lasted 2 s at least, so the slot noted another end. | It lasts 1 ms at least. The test now moves the end in its last second, and awaits the count's collection. |

| Rejected | Why |
|---|---|
| The register records a former end that is still to come | After a plain `PEXPIREAT`, a new count with that end is lawful. And once the slot had it, every other driver of that shift would be refused. |
| Only keep the hash for longer | Any time is too short for some step, and for ever is a leak. |

**Cost.** Two small keys for each moved shift, one of them for a day. A shift whose count was deleted by fast clocks gets `TRYAGAIN` until its end.

**Tests.** `TestACountThatIsDeletedPastItsEndDoesNotStartAgain`, `TestAShiftThatHasEndedIsNotExtended` and `TestAShiftThatWasEndedEarlyStaysOverWhenTheClocksStepBack` failed before.

## A restore can void bookings

After a step of the clocks, a backup has [a later deadline](backup-moves-an-old-deadline.md) for a count with a period. Its bookings name the former one, so `GiveBack` changes nothing, and the units stay used until the period ends. `QuotaUntil` is not affected.
It stayed open for a release, since the end was all that told a count from its successor. To accept another end whenever the hash's own has moved too would let a stale hash refill a new count, and this errs on the safe side. It is mended: [bookings now go by the version](give-back-after-a-reset-grants-too-much.md).
