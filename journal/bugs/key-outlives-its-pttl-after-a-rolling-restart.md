# A key outlives its `PTTL` after a rolling restart

**Found by** a tester, which was a model. **It is open.**

**How it shows.** A caller waited for a key's `PTTL` and 30 ms more, while the nodes were restarted in turn. `GET` found all eight keys.

**Cause.** Only the owner that answered remembers it, and reads pass after a change of owner, [as was chosen](retry-after-comes-too-soon.md).

**No fix was tried.**

**Test.** [`key-outlives-its-pttl-after-a-rolling-restart.sh`](../../test/known/bugs/key-outlives-its-pttl-after-a-rolling-restart.sh), expected to fail.
