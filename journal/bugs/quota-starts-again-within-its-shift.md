# A shift's quota started again after the clocks stepped back

**Found by** a tester, which was a model.

**How it showed.** After a step back of 3 s, `QuotaUntil` booked a second 600 minutes in the shift's last 3 s.

**Cause.** The count expires by its countdown, which no step moves. The script judged the shift's end by `TIME`.

**Fix.** A second key counts down to a day after the end. If the count is gone and that key has at most a day left, the shift has ended.
The count itself could not be kept longer, since released programs read its expiry as the shift's end.

**Test.** `TestAShiftsQuotaDoesNotStartAgainIfTheClocksStepBack`. The script passes.

**Cost.** One more key for each quota.

**Not covered.** A step of over a day. A caller that can have no second key works as before: on release 5, without the right to it, or with a key that is very long or has braces but no tag.
