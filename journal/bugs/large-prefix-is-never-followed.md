# Our clients never followed a prefix that takes over 4 s to read

**Found by** a tester, which was a model.

**How it showed.** With nodes 30 ms apart, 40,000 keys under one tag took 6 s to list. The Go client and the Python package got none.

**Cause.** A node was silent while it read a prefix, and the clients took 4 s of that for a frozen node. The next one started from nothing.

**Fix.** A client that greets with `CLIENT CAPA listing` gets a push each second, for up to a minute. Released packages do not ask, since they would then leave their callers stale for as long in silence.
A package whose caller has subscriptions still ends one such listing at its timeout, to give the error, and hears the next out.

**Tests.** `TestANodeSaysThatItIsListingToAClientThatAsks` failed before, and `endless-listing` guards the error. The script passes.

**A wrong guess.** With a short timeout, the first push at once ended listings that used to have 4 s. They keep those.
