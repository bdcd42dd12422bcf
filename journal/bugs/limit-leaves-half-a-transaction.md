# A step that met a limit failed alone

**Found by** a tester, which was a model.

**How it showed.** `MULTI`, `COPY` of a 3 MB set, `DEL` of it, `EXEC`: the copy was refused and the delete was saved. So it went with `SUNIONSTORE`, and with `redis.pcall`.

**Cause.** A transaction was undone only for its own reply and steps. A script had a list of fatal faults, which lacked some, and lacked every limit that is a plain error. A script that met a limit failed alone in its transaction.

**Fix.** The list is now of the errors that fail alone (`op.NewFailure`), and any other undoes everything, with itself as the reply. The parser, transactions and scripts all go by it.
That also covers `IFDEQ`, `COPY ... DB 1`, a script's missing right to collections, and the limits of the compiler. Bad arguments of regrid's own commands, and `WRONGTYPE` for a lease, still fail alone.

A panic of the register's code now passes through the interpreter, as it would without a script, since the register's checkpoints cannot be put in order. A panic of the interpreter's own still fails only its script, but ends any test.

**Tests.** `TestARefusalUndoesTheWholeTransactionOrScript`, whose 18 cases all failed before; `TestAnOptionThatOnlyRedisHasAbortsATransaction`; `TestNoScriptHidesAPanic`. The script passes.

**Cost.** `EXEC` gives one error where it gave a list with that error in it. An owner on the older release behaves as before.

**Later.** Another tester's `transaction-before-the-finish-deletes-a-key` lost a key to `DEL` and a refused `HSET` during an upgrade from release 5. This fix covers it, as `TestACollectionBeforeFormat6AbortsItsTransaction` checks.
