# A call that was under way started a shift again that had been ended early

**Found by** a tester, which was a model, before any release had it.

**How it showed.** All 600 units were booked. A `Book` of 500 was slow on its link while `MoveEnd` ended the shift. It then made a new count with the old end, which also shut the next shift out for four hours.

**Cause.** `MoveEnd` left no trace, and the script judged by the caller's end.

**Fix.** A third key has each former end, until that has passed, with the shift's present one. A call that names a former end gets `Ended`, or an error while the shift still runs. `MoveEnd` records that even if nothing is counted yet.
A shift's `Take` is now the script of `Book` without a name. So it also voids the bookings of a count that [was deleted by hand](give-back-after-an-early-end.md).

| Option | Why not |
|---|---|
| Keep the count until the old end, with a mark in its value | The next shift needs the key, and `Used` reads it. |
| A field among the bookings | The next shift deletes those, and they expire at the new end. |
| A key for each former end | `Quota.MoveEnd` does not know the end, and a script must declare its keys. |

**Cost.** A shift's `Take` names three keys and needs `HGET`, and an id that ran with the old script gets `IDREUSED`. `MoveEnd` can no longer reset a shift for the same end, since its calls would look like late ones.

**Test.** The case `late calls` of `TestRecipes`. The case `early end` now resets its shift by `DEL`.
