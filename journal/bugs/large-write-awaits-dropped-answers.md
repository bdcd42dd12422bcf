# A write of a large register waited for answers that had been dropped

**Found by** the seed 530028383.

**How it showed.** After a takeover, every delete of one large key was refused as overloaded, with four of five members current. Any other write in the slot would have ended that.

**Cause.** A read had waited for a member, so the tenure began to count single registers. It then holds a write of a large register back until a majority is known to have that. But a cohort had counted the answers to the takeover's sweep as a whole, and kept no member's own. Only members that are behind are asked again, and the write that would have brought new answers was the one that waited.

**Fix.** Once the sweep is chosen, that wait only spares other replies a long copy, and no answer depends on it. So a member that follows counts there without its word (`Leader.Spread`). What is chosen is counted as before.

**Tests.** `TestARegisterIsSpreadThoughACohortHasDroppedTheAnswersToTheSweep`, with its planted mistake, and the test after it.
