# Data and connections could take the same room within a second

Part of row 66. The author of [the two limits](../memory.md#connections) had noted it, by reading. No overrun was shown on real nodes.

**Cause.** Each limit is what the other's use leaves, and both were set once a second.

**Fix.** The node glances at the connections every 20 ms, and sets both limits anew whenever they have grown by 1 MiB. Connections live in Go's heap, so [the backstop](large-rewrites-pass-max-memory.md) sees them too.

**Test.** `TestDataLosesTheRoomThatConnectionsTakeAtOnce`, in which the second never passes.

**Cost.** A flood of connections stops the shards for their figures up to fifty times a second.
