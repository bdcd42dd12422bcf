# A copy that waits for room fails when a node freezes

**Found by** a tester, which was a model. **It is open.**

**How it shows.** `import --from --replace` waited for its own receipts to age out. A node froze for 2 s, and the command ended with "outcome unknown: OOM".

**Cause.** It waits only after an `OOM` that is known not to have run. A call that a silent node has left in doubt gets its `OOM` elsewhere.

**No fix was tried.**

**Test.** [`copy-that-waits-for-room-fails-with-a-node.sh`](../../test/known/bugs/copy-that-waits-for-room-fails-with-a-node.sh), expected to fail.
