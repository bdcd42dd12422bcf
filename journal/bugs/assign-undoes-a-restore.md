# `Assign` deleted restored minutes

**Found by** a tester, which was a model. No release had it.

**How it showed.** A lease had no hash tag. After an import of its prefix into a new cluster, `Assign` deleted 600 minutes and booked 600 more.

**Cause.** [The note of versions](recipes-old-and-new-admit-twice.md) lay inside the prefix. It was restored without the copies outside, whose absence then looked like a reset.

**Fix.** The note lies outside, with the copies.

**Test.** `TestAssignGoesByItsOwnKeysWhereNoEarlierCallerWrites/after_a_restore_of_the_prefix` failed before. The tester's script passes.

**The same mistake elsewhere.** `import --overwrite` gives the copies new versions, so a stale one looked like an earlier caller's write. The note now has its own version too. If that has changed, it goes by the count. The test's case is `after_a_restore_in_place`.

**Cost.** The script writes the note twice.
