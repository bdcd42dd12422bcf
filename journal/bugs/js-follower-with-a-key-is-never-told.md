# A JavaScript follower of a key and a prefix was never told

**Found by** a tester, which was a model.

**How it shows.** Some slots lose their majority. It misses writes, with no error.

**Cause.** A new link did not count the patterns as owed, so the key's state reset the failures.

**Fix.** It counts every family, as the other packages did.

**A wrong turn.** The first version of the case passed with the old code after 31 s, since the proxy's refusal could beat the key's state. It now comes later, as a real node's does.

**Tests.** `prefix-out-of-reach` failed for all four kinds of client. The script passes.
