# One overdue key stops an import

**Found by** a tester, which was a model.

**How it showed.** After a long power cut with one member away, `regrid import` waited, and then stopped at 1,777 of 2,002 registers, each time. It set no floors.

**Cause.** `REG.RESTORE` was refused on an overdue key, as was the `EXISTS` before it.

**Fix.** A restore replaces such a key as `SET` does. With `NX` it leaves it, and the import counts it as kept, just as an export includes it. The look before, which serves only the counts, gives up after 5 s.

**A wrong turn.** I first made that look a restore that never applies. A tester saw by reading that this answers nil for every key.

**Test.** `TestARestoreKeepsOrReplacesAnOverdueKey` failed before. The script passes. **Cost:** those 5 s, for each batch with such a key.
