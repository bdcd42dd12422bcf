# The old fence rose over ids from after the upgrade

A tester, which was a model, found it by reading [the fix of rows 6 and 7](finished-id-runs-twice.md).

**How it showed.** A client whose clock was 15 s fast wrote just before `upgrade finish`. An id of a plain lane, made 13 s after the finish, then got `IDEXPIRED`. Nothing wrong was answered, but its outcome could not be learned.

**Cause.** Receipts from before the finish went on being dropped early, and lifted the old fence to their ids' times.

**Fix.** An owner that has heard of the finish keeps them for the retry window.

**Test.** `TestTheOldFenceStaysBeforeTheUpgrade`. **Cost.** The receipts that are held at the finish stay for one window.
