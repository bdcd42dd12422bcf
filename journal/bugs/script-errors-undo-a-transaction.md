# Four errors of scripts undid a transaction, which they do not in Redis

**Found by** a review of [the rule that refusals undo](limit-leaves-half-a-transaction.md), by a model.

| Error | Cause | Now |
|---|---|---|
| `EVAL` with a bad count of keys | It was refused when queued. | A step that fails. It keeps the key that clients take for its first. |
| `NOSCRIPT` | Any such step made the transaction a search for a receipt. | Without an id, a step that fails. |
| `pcall()` | The interpreter gave up. | It returns false and an error, as Valkey does. |
| A handler of `xpcall` that fails | The same | It gets its own error up to 200 times, and then the result is "error in error handling". Valkey called it 221 times. |

**Left as it was.** `ONCE id EXEC` gets `NOSCRIPT` as a whole, and its id stays open. Clients repeat it through other nodes, each of which has its own scripts, so a failover would otherwise record half a transaction.
And a receipt from before the finish cannot be matched without the script's text.

**Tests.** `TestAScriptThatFailsAsInRedisLeavesTheOtherSteps`, all of whose cases failed without the fix, and three more of the scripts that are compared with Valkey.
