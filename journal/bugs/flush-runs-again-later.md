# A flush ran again later, or after an error that meant never

**Found by** a tester, which was a model.

**Cause.** The packages took `FLUSHALL` for harmless to repeat. The attempt in a frozen node ran when that woke, and deleted writes that were confirmed since.

**Fix.** A flush can carry no id, so it is sent once, to a node that has just answered. With no reply, or a refusal that may have come halfway, it gets `UNKNOWN`. There is nothing to resolve, and it may still run, as that error says.

**Test.** `flush-once` replaces `flush-in-place`, which wanted `OK` after a lost reply, and so the very repeat. It still wants the write behind the flush to stay.
