# A declared id ran after `NOTAPPLIED`, across an upgrade

A tester, which was a model, found it by reading [the fix of rows 6 and 7](finished-id-runs-twice.md).

**How it showed.** On new nodes before `upgrade finish`, `REG.RESOLVE k ack~pay@T` said `NOTAPPLIED`. After the finish a delayed `ONCE ack~pay:T` ran.

**Cause.** Before the finish an owner cannot see whether a lane has declared. I had therefore left no closing receipt under the old fence, since for a plain lane it might deny a write that ran. My test of all orders had no story with a declared lane, both spellings and the finish.

**Fix.** The receipt is always left. After the finish an id shows what its lane is, and a plain one gets `IDEXPIRED` from such a receipt.

**Test.** `TestEveryOrderOfAttempts` has that story. **Limit.** An owner of release 4 leaves no such receipt, so its refusals bind only the spelling with `@`.
