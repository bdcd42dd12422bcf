# A scan that was out of time skipped keys

**Found by** a developer, which was a model, by reading. It was not shown on real nodes. f835d525 did not have it.

**Cause.** A `SCAN` that has matched for 0.2 s ends within a page, at the next key's position. It hashed that key without its space, and owners hash it with that. If the page's keys happened to be in order by both, the cursor went to an arbitrary place in the slot. Otherwise the page was not ended.

**Fix.** It hashes as owners do.

**Test.** `TestAScanThatMatchesSlowlyEndsWithinAPage` had the same mistake. Mended, it fails without the fix.

**Cost.** None.
