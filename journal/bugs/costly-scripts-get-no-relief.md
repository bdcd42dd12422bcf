# A node that is overloaded by scripts gets no relief

**Found by** a tester, which was a model. **It is open.**

**How it shows.** Three nodes ran scripts at 60% of what they can do. One lost two thirds of its core, refused calls from then on, and gave no slot away.

**Cause.** A node counts as crowded only if its window of calls is full (`admission/pacer.go`). Costly operations wait in the backlog, which refuses them long before.

**No fix was tried.**

**Test.** [`costly-scripts-get-no-relief.sh`](../../test/known/bugs/costly-scripts-get-no-relief.sh), expected to fail.
