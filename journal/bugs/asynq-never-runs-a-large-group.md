# asynq and Redisson meet a script's limits, and stay stuck

**Found by** a tester, which was a model. **It is open.**

**How it shows.** asynq never ran a group of 1,100 tasks, or 50 tasks of 30 KB that a crashed worker had held. 1,100 holders of Redisson's read lock could never unlock. Its limiter stopped for good after 230,000 permits in a period. Valkey serves all four.

**Cause.** Keys that a script finds count toward its 1,024 even if it only reads them, and replies to and from a script are bounded. A script that fails is undone, so the state never shrinks.

**No fix was tried.** The test has only asynq's group.

**Test.** [`asynq-never-runs-a-large-group.sh`](../../test/known/bugs/asynq-never-runs-a-large-group.sh), expected to fail.
