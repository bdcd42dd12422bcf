# The steps of a refused MULTI ran

Row 17. The journal admitted it, and a tester (a model) showed it with `refused-multi-runs-its-steps`.

**How it showed.** A user without `+@transaction` ran a redis-py pipeline. It raised `NOPERM`, and the balance had gone from 100 to 70.

**Cause.** Clients send `MULTI`, the steps and `EXEC` together. A refused `MULTI` opened no transaction, so the steps ran as single commands. Redis does the same.

**Fix.** A refused `MULTI` opens a transaction that refuses every step. A refused `EXEC` or `DISCARD` ends a transaction, whatever the rights; before, a user with `MULTI` but not `EXEC` was stuck in one.

The suggested fix was an ordinary doomed transaction, whose steps get `QUEUED`. But a caller that sends `MULTI` alone, sees the error and gives the connection back to its pool would then have left later commands
with `QUEUED` as their value. They get an error that names the way out. A client that has not logged in gets no such transaction, or it could not send `AUTH`; its steps are refused anyway.

**Test.** `TestTheStepsOfARefusedMultiDoNotRun` failed before. The script then left the balance at 100.

**Cost.** This differs from Redis.
