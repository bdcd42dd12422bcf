# A pause made leases late by its length

Row 20 of the list of known bugs, found by a tester, which was a model.

**How it showed.** Waiters polled 300 leases. Two nodes of three were paused for 6 s, and the third was killed as they woke. Its leases ended 6 s late.

**Cause.** Every write, even a refused `LEASE.ACQUIRE`, seals the time that is left then. A member dated such a proposal by when it read it, and thereby forgot the exact date of the state before. Only the dead owner could have corrected that.

**Fix.** If a proposal leaves a lease or expiry as it was, the member keeps the earlier of its two ends. That holds for every proposal, not only late ones, so small delays do not add up over changes of owner either. It needs no new format.

The hard part is "as it was", since a wrong yes ends a lock early:
- The held state must be the one that the proposal was derived from. A stale member may hold another owner's renewal of the same version, which was never chosen. So the rule applies only to a proposal that follows its owner's last one without a gap.
- A lease is the same if its token and version are. An expiry outlives versions, so it is known by its deadline. But a key that is refreshed each second gets the same deadline twice if the wall clock steps back by a second, as at a leap second. So a new expiry that meets the last one's deadline, and ends later, took the next millisecond. That [was a bug](repeated-pxat-moves-the-deadline.md), and the owner says instead whether the end is the same.

Slack for doubtful cases was dropped on paper: a pause queues hundreds of proposals, and each would add it again.

A grant or renewal that waits in paused members is still dated by its arrival. That is right, since it takes effect only then.

**Tests.** `TestAPauseMakesNoLockLate`, with a planted mistake, and `TestOnlyAnExpiryThatWasLeftAloneCountsAsTheSame`.

**Cost.** A member decodes two heads for each write to a key that has a lease or an expiry. Not measured.
