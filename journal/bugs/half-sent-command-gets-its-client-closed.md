# A half-sent command got its client closed, which then repeated writes

**Found by** the model that mended [the same for readers](mixed-pipelines-get-readers-closed.md), by reading.

**Cause.** A node that was short of memory could give up replies, but for anything else it closed the connection, and dropped the replies that it owed.

**Fix.** For a stock client it now takes the mildest step that frees the memory, at the limit and at the ceiling:

| It holds most in | The node |
|---|---|
| A half-sent command | Answers `TRYAGAIN` in its turn, and reads past the rest, as for one that is too long |
| An open transaction | Drops the steps, so that `EXEC` gets `EXECABORT` |
| Subscriptions, or a half-sent command that subscribes | Closes, since only that restores them. Below the ceiling it first sends the replies that it owes. |

**What no fix can lift.** A reply that is partly sent cannot be replaced, and memory has an end. So a client that reads nothing, or whose short replies still grow at the ceiling, is closed, and [may repeat its writes](stock-client-resends-a-pipeline.md).

**Tests.** The last three in `front/refuse_test.go`. The test of the ceiling has the same senders and bound, but no longer expects closes.
