# Scripts that every node knows

## The problem

Behind a load balancer, a library that loads its script once and then sends only the digest got `NOSCRIPT` for good from all nodes but one.

| Option | Verdict |
|---|---|
| Send each load to all nodes, or ask them at a miss | Not built. It needs messages of its own to 1,000 nodes, and a rolling restart forgets everything. |
| A register for each script | Not built. Nothing would bound them, and a flush would not be atomic. |
| **One hash outside the clients' keys, with an index** | It moves, survives and is counted as any register. A node reads it at a miss, once for a pipeline. |

The index names each script's users, so that one of them can neither flush nor push out another's. It is changed by a guarded transaction, which may be sent twice. A node stores its loads in batches, one at a time.
At first each load waited for the store. But the agent loads a script before each call of a user who may not send `EVAL`, which then held up a shared connection. A repeat is now answered at once.
`EVAL` stores nothing, since programs that build their scripts would write with each call.

## When the store cannot be reached

`SCRIPT LOAD` succeeds, and the node stores the script later. An error would have stopped programs that start in an outage or at full memory, which worked before. The same carries loads over `upgrade finish`.
A failed look-up gives `NOSCRIPT`, so that a client which has the text does not depend on another slot than its key's.

With three nodes behind a balancer, none of 300 calls now gets `NOSCRIPT`.
