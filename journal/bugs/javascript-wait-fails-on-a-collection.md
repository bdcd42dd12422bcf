# JavaScript's wait failed on a collection

**Found by** a tester, which was a model, with the recipe for transfers.

**How it showed.** `wait` on a list threw `WRONGTYPE` as soon as the list existed. `REG.WAIT` and Python's `wait` give its version and type.

**Cause.** That `wait` polls, and read by `REG.GET`, which refuses a collection.

**Fix.** A collection is read by a `REG.WAIT` that does not block. Other keys are still read by `REG.GET`, since the manual's users for JavaScript have only that right.

**Test.** The last of `collections.test.js`.
