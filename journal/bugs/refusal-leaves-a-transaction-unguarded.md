# After a refusal, a transaction ran unguarded or in pieces

**Found by** two testers, which were models.

**How it showed.**

- A `WATCH` waited behind a script with undeclared keys while the operator took an unrelated right from its user. It got `NOAUTH`, and the `EXEC` overwrote another client's write.
- `DISCARD now` inside `MULTI` got an error, and ended the transaction all the same. The later steps ran alone.

**Cause.** A session had two ways to give an error, and only one doomed the transaction. Each caller had to choose. `withdraw` chose the other, and did not know which command it was answering.
Reading on, I found the same for a `WATCH` that a subscriber sends in RESP2, for a half-sent `WATCH` whose refusal was waiting as rights changed, and for a nested `MULTI`, which Valkey 9.1 aborts.

**Fix.** There is one way. `replyError` dooms the transaction, from its `WATCH` on. A command that is put off carries its own refuser. Only a `DISCARD` without arguments ends a transaction when it is refused.

**A wrong first version** also doomed at `INCRBY k x` between `WATCH` and `MULTI`. Valkey does not, and a test in `test/e2e` compares just that. So an error in a command's words that Valkey gives too is no refusal there.

**Cost.** A program that has a read refused after its `WATCH`, and reads again, gets `EXECABORT`, and must begin anew.

**Tests.** In `front/guard_test.go`: `TestAnyRefusalSinceTheWatchFailsTheExec`, `TestAWatchThatASubscriberSendsFailsTheExec` and `TestAWatchThatIsRefusedAsRightsChangeFailsTheExec`. All failed before.
