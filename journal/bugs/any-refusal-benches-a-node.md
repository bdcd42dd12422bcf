# Any TRYAGAIN could bench a sound node

A tester found it by reading `cluster/weak.go`, before it was released.

**How it showed.** Three nodes carried 15,000 writes a second. Clients of one repeated `PSUBSCRIBE` 800 times a second at the limit on prefixes. Within 4 s that node had given up all its slots.

**Cause.** Refusals for load were counted as all `TRYAGAIN` but those for a user's rate. Limits on watches, overdue keys and clocks that disagree give that word too.

**Fix.** The front counts the two replies that overload gives. The same run then benched nobody. The test is `TestOnlyRefusalsForLoadCountAsOverload`.

## An owner's overload counted at the forwarder

The same tester saw this by reading (row K82). A node compares itself only with its own group. So an overloaded owner outside it could make the slowest node of that group seem to refuse commands, and stand aside. Nobody has shown that on real nodes.

**Fix.** The router marks a request that another node has refused, and the front leaves it out of the count. So it does for runs, and for commands on keys of several slots.
`TestARefusalSaysWhetherItWasAnotherNodes` and `TestAnotherNodesRefusalsDoNotCountAsOverload` each fail without their half.

**Cost.** Such a refusal now counts toward no node's load. The owner's shows in its busy time, and in the refusals of its own clients.
