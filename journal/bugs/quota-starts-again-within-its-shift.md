# A shift's quota started again after the clocks stepped back

**Found by** a tester, which was a model.

**How it showed.** After a step back of 3 s, `QuotaUntil` booked a second 600 minutes in the shift's last 3 s.

**Cause.** The count expires by its countdown, which no step moves. The script judges the shift's end by `TIME`.

**Fix.** When an integer with an `EXAT` expires, its register keeps that deadline. An `INCREX` that would make the key anew with the very same deadline gets `TRYAGAIN`, since the two clocks disagree on whether the shift is over.
The script is unchanged, so released clients are covered. The record goes once the clocks are a retry window past the deadline, or just past it if room is short.

**What failed.** In 5a034b4c a second key counted down to a day after the end, and so showed that the shift had ended. The tester's script passed, but the change was undone, since it:

- [overwrote a key of the application's](quota-overwrites-its-neighbour.md),
- [never booked under the caller's id on release 5](quota-with-an-id-never-books-on-release-5.md),
- [gave stored ids `IDREUSED`](quota-denies-a-booking-after-a-deploy.md),
- [blocked the next shift after a power cut](yesterdays-shift-blocks-a-quota.md),
- and did not cover [an extended shift](extended-quota-starts-again.md).

**Not chosen.** A script's `TIME` that never lies before that deadline would give `Ended`. But after clocks that were a year fast it would stand still for a year.

**Test.** `TestACountDoesNotStartAgainWithinItsPeriod` failed before in all four cases. The tester's script books nothing more. It exits with 2, since it expects `Ended` and gets the refusal.

**What is left.** The deadline is stored only from `upgrade finish` on. [A later fix](other-counts-start-again.md) covers counts whose records have gone, and no longer keeps those for a window.

**Cost.** Such a key's record stays for a retry window after it has expired, and for the length of any step back. Its expiry is one more write.
