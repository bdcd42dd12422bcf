# The new `Redeem` got `IDREUSED` for the old one's id

**Found by** a tester, which was a model. No release had it.

**How it showed.** Release 6's recipe admitted a rider under a stored id. The newer recipe's repeat got `ErrUnknown`.

**Cause.** For a promo without a hash tag the script and its keys had changed, and a receipt's hash covers both.

**Fix.** After `IDREUSED` it sends release 6's call. That id has run, so this gives its reply or the same refusal. `Resolve` could have given another command's reply.

**Test.** `TestRecipesNeedNoMoreRightsAndKeepTheirIDs/Redeem` failed before. The tester's script passes.

**Cost.** A round trip for such a repeat.
