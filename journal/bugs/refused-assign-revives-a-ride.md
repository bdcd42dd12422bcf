# A refused `Assign` brought a deleted ride back

**Found by** a tester, which was a model. No release had it.

**How it showed.** A lease had no hash tag. Its ride was deleted, and its minutes expired. An `Assign` that got `lease lost` then restored the ride.

**Cause.** [The note of versions](recipes-old-and-new-admit-twice.md) expired with the minutes, so the ride's copy outside looked like an earlier caller's write.

**Fix.** The note never expires. Nor are minutes that have gone in both places made anew as 0.

**Test.** `TestAssignGoesByItsOwnKeysWhereNoEarlierCallerWrites/after_the_shift` failed before. The tester's script passes.

**Cost.** One small key stays for each such driver.
