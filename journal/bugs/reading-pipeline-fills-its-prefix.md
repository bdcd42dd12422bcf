# A pipeline's receipts fill its team's prefix

**Found by** a tester, which was a model. **It is open.**

**How it shows.** 500 scripts that only read a value of 100 KB went through the agent. The prefix of 32 MiB was then full for the retry window. A node alone keeps nothing.

**Cause.** Each write of a batch has a lane of its own, whose receipt holds the whole reply until that lane's next operation. Nothing bounds a batch's bytes, or frees them once the agent has the replies.

**No fix was tried.**

**Test.** [`reading-pipeline-fills-its-prefix.sh`](../../test/known/bugs/reading-pipeline-fills-its-prefix.sh), expected to fail.
