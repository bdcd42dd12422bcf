# Renames ended the followers of a full prefix

**Found by** a tester, which was a model. A prefix without a hash tag had 65,536 keys, which were only renamed. Its follower was told that there were too many.

**Cause.** The node added up its copies of all slots whenever any one slot had a round of one page. Another could be in mid-round, with new names and without the old ones' deletions. A first listing had the same mistake.

**Fix.** A copy with too many keys starts a pass through all slots. Only the keys that last from before that pass until its end count, since those were there at once. New followers wait for it. This replaces the rule on rounds of one page.

**Cost.** The error comes one pass later. Meanwhile the copy may have up to twice the limit, within the memory for watches.

**Test.** `TestSlotsOfDifferentMomentsDoNotMakeAPrefixTooFull`, which failed without the fix. The owner in `TestAFullPrefixMayRenameItsKeys` now answers that pass.
