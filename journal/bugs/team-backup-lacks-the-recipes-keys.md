# The recipes put keys outside their team's prefix

**Found by** a tester, which was a model.

**How it showed.** After a restore from `export --prefix promo:` every rider was admitted again, and a driver got a second quota. A team's own user got `NOPERM` from both recipes.

**Cause.** To share the slot of `promo:final`, the recipes wrote `{promo:final}:NAME`, which starts with a brace.

**Fix.** Each such key starts with the key that it belongs to (`recipes.Beside`), and the manual puts the tag after the prefix. No right is wider.
A promo without a tag marks its riders in both places, if the user may. `Assign` moves a driver's old keys in, which [misleads old callers](recipes-old-and-new-admit-twice.md). A semaphore takes a `Prefix`.

**Not chosen.** To look in both places and write only the new one. A caller that is yet to be updated would then admit a rider again.

**Tests.** `TestRecipesStayWithinTheirTeamsPrefix` and `TestRecipesHeedWhatEarlierOnesHaveStored`. The script passes in both modes.

**Cost.** For a key without a tag the other keys are longer, and a user who is confined to its prefix needs two round trips. A promo of the old recipe is still not in its team's backup.
