# One other booking let an expired count start again

**Found by** a tester, which was a model.

**How it showed.** After a step back of the clocks, a booking on an expired count rightly got `TRYAGAIN`. After one booking with an earlier end, past or not, the whole quota was booked again.

**Cause.** [The kept end](other-counts-start-again.md) was a field of the expiry, which other writes replace or clear.

**Fix.** A key keeps the ends that are over in a set of its own, beside its value. Nothing clears that but the record's removal, which gives it to the slot's header. It also refuses an addition to the count of an earlier period.

**Test.** `TestNoOtherWriteMakesAKeyForgetItsEnds` failed before.

**Cost.** A key that is written again before its expired count's record has gone keeps that set. By arithmetic that is 8 bytes for one end, and about 40 for eight.
