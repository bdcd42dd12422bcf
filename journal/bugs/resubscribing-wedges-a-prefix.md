# Subscribing again wedged a prefix

**Found by** a tester, which was a model.

**How it showed.** As an outage ended, a prefix's only follower reset its connection and subscribed again. No `PSUBSCRIBE` of that prefix was answered at that node from then on.

**Cause.** The feed abandoned its pass when the follower left. The next follower joined during a pause, in which no pass begins, but slots were read for it all the same. They were counted off the old pass, whose count went below zero.

**Fix.** A feed is *following* from the start of a pass until its last watcher leaves. At other times it starts no read but to take a watch back, and ignores what comes.
That also mends a follower that came and went within one pause, and left the feed's watches behind.

**Test.** `TestAFollowerIsCurrentOrIsToldThatItIsNot` showed the wedge in 3 of 1,500 seeds, and what was left behind in one. The script passed ten runs in a row.

**Wrong guess.** After the fix, 4 of 30,000 seeds still had a follower with no answer. The model had not looked at it after a timer had dismissed it.

**Cost.** None.
