# `Assign` forgot a driver's minutes if its user lacked `RENAME`

**Found by** a tester, which was a model. No release had it.

**How it showed.** A user had all keys, but lacked `RENAME` or a kind of collection. After an update of the recipe it booked 1,200 of 600 minutes.

**Cause.** The script's `RENAME` got `NOPERM`, which the recipe took for a refusal of the keys outside the prefix. The [next form](recipes-old-and-new-admit-twice.md) did the same with `COPY` and a hash.

**Fix.** The script uses only commands on strings, which need no right of their own.

**Test.** `TestRecipesNeedNoMoreRightsAndKeepTheirIDs/Assign` failed before. The tester's script passes.

**Cost.** A copy's expiry is set from the time that is left, and so may come a little later than its original's.
