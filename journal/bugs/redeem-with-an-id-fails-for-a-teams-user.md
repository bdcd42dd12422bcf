# `Redeem` failed under the caller's id for a team's user

**Found by** a tester, which was a model.

**How it showed.** For a user with `~promo:*` and a promo without a hash tag, `Redeem` with `WithID` always gave `ErrUnknown`.

**Cause.** The recipe first names [keys outside the prefix](team-backup-lacks-the-recipes-keys.md). It did without them only after a denial that was `ErrNotApplied`, which one under the caller's id never is.

**Fix.** It does without them after any denial. If the outcome was unknown it keeps the id, so at most one of the two forms runs.

**Tests.** `TestRecipesStayWithinTheirTeamsPrefix` now redeems twice under one id, and failed without the fix. The script passes.
