# Lettuce doubled a write with the manual's setting

**Found by** the first run of the real Lettuce, 7.9. The manual's table had been read from the clients' sources, and not tried.

**How it showed.** At a kill of the agent, a counter went from 6,527 to 6,529 with no error.

**Cause.** `replayFilter` is asked only about a command whose write has failed, or that is made while there is no connection. One that has been written and not answered is queued again without it.

**Fix.** `disconnectedBehavior(REJECT_COMMANDS)`, which fails those, in the manual and in the jar.

**Cost.** Calls fail while Lettuce reconnects, and nothing tells them from those that were sent, so they count as unknown.

**Test.** `test/clients/java/src/Faults.java`.
