# A node that returned to an emptied hash tag stalled

**Found by** a tester, which was a model.

**How it showed.** Two million keys of one tag were collected while a node was away. It returned, another died, and no slot served for two seconds.

**Cause.** A page of a catch-up was bounded by the owner's records alone. One covered the whole slot, and the member removed every key in one step.

**Fix.** The member ends a page after two pages of its own records, and says how far it came. Owners of earlier releases follow that. The tombstones that the last sweep covers are forgotten 32,768 at a time.

**Wrong guess.** That the first was enough. Other slots then waited 0.35 s, but the tag still 2.1 s: an owner let a member vouch only if the slot was large at the owner. It now also does once a catch-up has taken over two pages. The script's longest wait is then 0.12 s.

Also mended, from the tester's leads: two buckets that were joined lost the later of their newest ballots.

**Tests.** `TestAMemberRemovesWhatTheOwnerHasForgottenAPageAtATime`, `TestAnEmptiedSlotServesWhileItsMajorityNeedsAMemberWithTheOldKeys`, `TestBucketsThatAreJoinedStillShowTheirLatestChanges`.

**Left,** by reading: to drop a slot is one step over all its records, and so is a comparison of ranges if the two nodes' buckets differ throughout.

**Cost.** A member looks at each page's records once more.
