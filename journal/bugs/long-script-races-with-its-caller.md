# A paused script raced with its caller

**Found by** a tester, which was a model, with the race detector.

**Cause.** `Long.pause` woke its caller, and then wrote the counts of steps that the caller reads. It could only miscount a slice's work. No test under the detector had a script that pauses: the register's tests are too large to run there.

**Fix.** It writes them first. **Cost.** None.

**Test.** `TestTheWorkOfALongScriptsSlicesAddsUp`, in which the detector reported the race before.
