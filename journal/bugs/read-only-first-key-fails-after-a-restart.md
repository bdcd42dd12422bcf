# A transaction with a read-only first key got `UNKNOWN` after a restart

**Found by** a tester, which was a model.

**How it showed.** A user with `~promo:* %R~surge:*` was idle while its node restarted. Its next transaction, which read `surge:` and then wrote `promo:`, got `UNKNOWN` at once from a package. The tester saw it in the Go client too, under load. On release 6 such a call always fails.

**Cause.** The call was first sent with its id at the first key. A lost attempt put it in doubt. After `NOPERM` it could then not move the id, and the user may not resolve it at that key.

**Fix.** If a call's first key is not the first that it writes, the client asks for the right before it sends anything that could run. It resolves an id of the far future at that key, which gives `NOPERM`, or else is refused without a receipt.
A transaction that writes nothing needs no such question, since it may be sent again in doubt.

**A wrong guess.** A malformed id would have spared the owner the question, but a node parses before it checks rights.

**Test.** `read-only-and-cut` failed before in the Go client and the packages of all three languages. The script passes.

**Cost.** One more round trip for each such call, whatever its user's rights. Its reply is an error, and is counted as one.
