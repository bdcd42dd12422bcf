# A `WATCH` that node-redis had dropped aborted the next transaction

**Found by** a tester, which was a model, by reading.

**Cause.** `destroy()` fails a `WATCH` that is under way. The package then counted it as refused, and the next `EXEC` got `EXECABORT`, once, if the client had other guards to inherit. Nothing was applied wrongly.

**Fix.** A reply that cannot reach the caller changes no guard. The earlier guards stay. redis-py had [the same](cancelled-watch-fails-the-next-caller.md).

**Test.** "a WATCH that node-redis drops aborts no later transaction".
