# Old and new recipes side by side counted twice (partly open)

**Found by** a tester, which was a model.

**How it showed.** Callers with release 6's recipes ran beside newer ones, on keys without a hash tag. A promo that the new recipe had opened admitted one rider twice, and `Assign` booked 1,800 minutes of 600.

**Cause.** Since [an earlier fix](team-backup-lacks-the-recipes-keys.md) the recipes write inside the prefix, where the old ones do not look. `Assign` also moves the old count in, so an old caller starts from 0.

**Fix, for the promo.** `Redeem` heeds and leaves both marks, if its user may use the keys outside. `TestRecipesShareANewPromoWithEarlierOnes` failed without that.

**Cost.** For such a user, a promo without a tag has two keys for each rider. The prefix's limit counts one.

**Open.** `Assign` is as it was, so the script and `test/known/bugs/recipes-old-and-new-admit-twice.sh` still fail on the minutes. And a new caller that is confined to its prefix cannot share riders with an old caller that has wider rights. The changelog's upgrade steps avoid both.

**Not tried.** To keep the count in both places and take the greater would undo a program's reset of either. A third key, with the value last copied out, would let `Assign` add just what old callers have booked since.
