# Python and JavaScript ran a transaction in pieces, or behind a refusal

**Found by** a tester, which was a model, at a node. Its report said that the packages had the same.

**How it showed.** Within `MULTI`, `DISCARD now` ended the transaction, and the later steps ran one by one. A nested `MULTI` got an error, and `EXEC` still ran. So did an `EXEC` after a read behind its `WATCH` had been refused.

**Cause.** The packages keep a transaction's state themselves, went by a command's name alone, and remembered only a refused `WATCH`.

**Fix.** Any refusal since `WATCH` or `MULTI` aborts the `EXEC`, as at a node. What counts as a refusal is [the rule for pipelined writes](delete-runs-behind-an-unlisted-refusal.md). A guarded `EXEC` waits for the replies before it, since one of them may be a refusal.
`MULTI` and `UNWATCH` with arguments go to the node, which refuses them.

Commands by which a library greets are left out. A guard outlives its socket, and redis-py ignores an error of `CLIENT` as it connects anew.

**Cost.** A guarded transaction that is pipelined behind other commands takes one more round trip. A package cannot tell a bad argument from a refusal, so it aborts there, where a node does not.
In JavaScript callers share a connection, and so another's refusal aborts the transaction too.

**Test.** `test_refusals.py` and `refusals.test.js`.
