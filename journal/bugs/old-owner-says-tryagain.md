# An old owner said `TRYAGAIN` to what needs the upgrade's finish

**Found by** a tester, which was a model; see [the check of transactions](../check-transactions.md). Several keys at a new node with an old owner got `TRYAGAIN`, which clients repeat.

**Cause.** That is an owner's reply to any operation that it does not know, those on collections too.

**Fix.** Until the finish, the client's node turns that reply into a final error that names `upgrade finish`. A write that may have run still gets `UNKNOWN`.

**Test.** `TestOwnersOfRelease5KnowRepeatsAndRefuseNewCommandsForGood`.
