# A package gave up on a pipeline whose replies kept coming

**Found by** a tester, which was a model.

**How it showed.** Behind a link of 10 MB/s, the last 330 of 800 large reads failed at 5 s.

**Cause.** The time started anew only when all of an attempt had been answered.

**Fix.** It does so at each reply, as long as all calls ahead have been served. A `commandTimeout` or a context's deadline is not extended.

**Test.** `steady-replies` failed before in the packages of all three languages. The script passes.
