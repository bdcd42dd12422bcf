# During an upgrade, a transaction that had run got `IDREUSED`

**Found by** [a reading of the new code](../changed-tests.md), by a model. A `BLPOP` inside `MULTI` ran before `upgrade finish`, though one by itself was refused. That proved harmless, but the same test with other steps did not.

**How it showed.** Two of three nodes ran release 8. Transactions of `INCR` and `LEASE.CHECK` ran under ids, one of those nodes was killed, and all were repeated. 15 of the 59 that had run got `IDREUSED`, which tells a client that they had not.

**Cause.** A receipt has a hash of its command, which leaves out any step that the owner cannot decode. So release 7 computed another. The check for new commands looked only at whole operations, and trusted an old owner to refuse the rest.

**Fix.** Before the finish, a node refuses a transaction with a step that release 7 lacks. In the same run none of the 90 ran. Scripts need no such rule, since their hash is that of their text.

**Test.** `TestNoTransactionHasAStepOfRelease8BeforeTheFinish` failed before.

**The blocking pops were not harmless after all.** A tester repeated such a transaction at a node of release 7, which does not know the command, and got `EXECABORT` for one that had popped. The check went by codes of operations, and a pop shares an old one.
It now goes by the commands' names, so it also covers a step that would only give an error. The same test failed for those before.
