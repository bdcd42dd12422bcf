# A pipeline's replies outlast the timeout that the manual advises

**Found by** a tester, which was a model. **It is open.**

**How it shows.** A user with `rate=50` sent 1,000 `INCR`s of one hash tag to the agent. Hundreds ran, and no reply came for 7 s, so the library gave up with no outcome and no id.

**Cause.** The agent holds a batch's replies until the last has come, and its timeout starts anew whenever any step is served.

**No fix was tried.**

**Test.** [`pipeline-outlasts-the-manuals-timeout.sh`](../../test/known/bugs/pipeline-outlasts-the-manuals-timeout.sh), expected to fail.
