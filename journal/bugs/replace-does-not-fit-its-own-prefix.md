# An import does not fit its own prefix

**Found by** a tester, which was a model. **It is open.**

**How it shows.** A prefix of small keys at 98% of its limit was exported and put back. It was then at 112% for good. The import can also stop halfway with `OOM`.

**Cause.** Each key that is written gets a longer version and an id, also if it equals the backup's.

**No fix was tried.**

**Test.** [`replace-does-not-fit-its-own-prefix.sh`](../../test/known/bugs/replace-does-not-fit-its-own-prefix.sh), expected to fail.
