# Old and new recipes side by side counted twice

**Found by** a tester, which was a model.

**How it showed.** Callers with release 6's recipes ran beside newer ones, on keys without a hash tag. A promo that the new recipe had opened admitted one rider twice, and `Assign` booked 1,800 minutes of 600.

**Cause.** Since [an earlier fix](team-backup-lacks-the-recipes-keys.md) the recipes write inside the prefix, where the old ones do not look. `Assign` also moved the old count in, so an old caller started from 0.

**Fix, for the promo.** `Redeem` heeds and leaves both marks, if its user may use the keys outside. `TestRecipesShareANewPromoWithEarlierOnes` failed without that.

**Fix, for the minutes.** For such a user, `Assign` leaves the ride and the minutes in both places, and notes the four versions in a fifth key. At the next call, the place that has changed is the true one, so a program may reset either.
If both have changed, it adds what each has gained, or all of both if one has shrunk. A note of the count alone would miss a reset that is followed by as many minutes again.
`TestRecipesShareADriverWithEarlierOnes` failed without that. The script passes.

**Cost.** For such a user, a promo without a tag has two keys for each rider, and a driver five keys in place of two. Old callers see a reset of the new key only after a new caller's next call.

**What no recipe can mend.** Take a new caller that is confined to its prefix, and an old one with wider rights. Of the keys that the new one may touch, the old script reads only the supply, or the lease.
Whether the new caller has admitted Ana or Bo, the supply must admit one more rider, so the old script admits Ana in both histories. Nor can the new caller refuse, since nothing shows that an old one will come.
The changelog says to confine users last.
