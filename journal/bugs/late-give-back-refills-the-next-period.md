# A late or repeated `GiveBack` let a period pass its limit

**Found by** a tester, which was a model, from a field report.

**How it showed.** Ten units of a `Quota` were given back after their period, and the next one granted 20 of 10. A second `GiveBack` of the same units did the like within a period, in `QuotaUntil` and the manual's script too.

**Cause.** `GiveBack` was a bare subtraction. It named neither the units nor their period.

**Fix.** `Book` takes units under a name, and leaves a key for them that is a copy of the count, so the two end at one moment. `GiveBack` needs that key, and deletes it. A key that is lost refuses a return, which errs on the safe side.
`Take` sends what it always did, so a hot quota pays nothing, and an id still repeats across a deploy. The packages have no quota of their own.

| Also thought of | Why not |
|---|---|
| The `Quota` value remembers what it took | One that took in both periods cannot tell which units come back, and rides are cancelled from other processes. |
| A receipt with the period's end | It stops a late return, but not a second one. |
| A mark at each return | A mark that ends too soon, as after an extension, allows a second return. |

**Cost.** `GiveBack` has a new argument, so programs that call it stop compiling. The tester's script changes with it: its first `Take` is a `Book`, and both returns name that booking.
A booking takes a key and the right to `COPY`. One from before a shift's extension can be given back only until the earlier end.

The bookings have since [moved into one hash](give-back-after-an-early-end.md).

**Test.** The cases `bookings` and `shift` of `TestRecipes` fail without the check of the booking.

A second model checked the script's new form. Only the three calls differ, and its timing and limit are the same, so it is as strict.
