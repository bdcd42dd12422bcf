# An ioredis `Cluster` never connected when replies took 0.4 s

**Found by** a tester, which was a model, among the newest fixes.

**Cause.** A `Cluster` gives a new connection 1 s to tell the slots. Stock, that takes two round trips. The package sends each set-up command alone, and also learns of the nodes, so it takes three or more.
`slow-network` missed it, since it slows a client that has connected.

**Fix.** Each time that this timer runs out, the package makes it four times as long, up to about a minute. Turning it off would leave a client for 15 s at a frozen first address, when it has others.

**Cost.** On such a network the first connection takes an extra second or more, and the client emits an error for each try.

**Test.** The case `slow-start`.

**Later.** That fix made two new bugs, and was [replaced](ioredis-cluster-waits-on-frozen-node.md).
