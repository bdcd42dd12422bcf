# A shift's quota starts again after the clocks step back

**Found by** a tester, which was a model.

**How it showed.** After a step back of 3 s, `QuotaUntil` booked a second 600 minutes in the shift's last 3 s.

**Cause.** The count expires by its countdown, which no step moves. The script judges the shift's end by `TIME`.

**Open.** The test is `test/known/bugs/quota-starts-again-within-its-shift.sh`.

**What failed.** In 5a034b4c a second key counted down to a day after the end, and so showed that the shift had ended. The tester's script passed, but the change was undone, since it:

- [overwrote a key of the application's](quota-overwrites-its-neighbour.md),
- [never booked under the caller's id on release 5](quota-with-an-id-never-books-on-release-5.md),
- [gave stored ids `IDREUSED`](quota-denies-a-booking-after-a-deploy.md),
- [blocked the next shift after a power cut](yesterdays-shift-blocks-a-quota.md),
- and did not cover [an extended shift](extended-quota-starts-again.md).

**What a fix must get past.** A receipt's hash covers the script and its keys, so any change to them denies the repeat of an earlier client's call.
The count cannot be kept longer, since released programs read its expiry as the shift's end.

**Not tried.** To send the released script again when a new one gets `IDREUSED`.
