# Expired counts filled the memory

**Found by** a tester, which was a model. f835d525 did not have it.

**How it showed.** `INCR` and `EXPIREAT` on 10,000 new keys a second got `OOM` from nodes of 128 MiB, with 193,000 records for 2,000 keys.

**Cause.** [A fix](quota-starts-again-within-its-shift.md) kept each expired count's record for a retry window.

**Fix.** The record goes as soon as the clocks have passed its end, since [the slot now covers that](other-counts-start-again.md), at the cost told there.

**Test.** `TestAnEndedCountTakesNoRoomAndYetDoesNotStartAgain`. The script had no error in 1,084,000 commands, and 48,000 records at its end.
