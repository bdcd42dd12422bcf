# A scan's cursor confirmed guesses of hidden names

**Found by** a tester, which was a model.

**Cause.** The owner applies the pattern to all keys, and ends a page by the bytes of those that match. Rights are applied later, and the page's end is the cursor.

**Fix.** Owners get the pattern only if the user may read every key that starts as it does. Otherwise the pages do not depend on it. This needs nothing of the owners, so it holds during an upgrade.

**Test.** `TestOwnersGetNoPatternThatHiddenKeysCouldMatch`. In the script both guesses now give the same answer.

**Cost.** Such a user's other patterns are matched only at the node that it asks, so all names travel there.
