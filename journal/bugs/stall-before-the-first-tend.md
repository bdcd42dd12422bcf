# A stall in a node's first quarter second made its disk look old

Part of row 3. Found by the simulator: seed 113773039, one in 882,000. [simulator.md](../simulator.md) has the story.

**Cause.** The pulse, which excuses a write that lands late, was not made until the first tending, and the stall held that up.

**Fix and test.** The pulse is made at the start. `TestAWriteThatStallsBeforeTheFirstTendIsNoSign` failed without that. It cost nothing.
