# One wrong clock was not outvoted once another node had gone

**Found by** playing an existing story of the simulator with other seeds. It failed for 5 of 12. It was not tried on real nodes.

**How it showed.** Of three nodes, the owner's clock was an hour wrong, and then another went down. `EXAT` got `TRYAGAIN`, or a dump's deadline was an hour late.

**Cause.** An absent neighbour goes on voting if it kept the agreed time. The count took that time from the links' clock, which has the node's own wall clock there unless a shard has just looked at it. So a node with a wrong clock found that no neighbour agreed.
With the story's own seed it happened to pass.

**Fix.** The count works the agreed time out from its own last bounds. Nothing else in the links or the hub reads those fields of the clock.

**Test.** `TestAnOwnersClockThatIsWrongAlreadyStaysOutvotedWhenANodeGoes`, with a planted mistake. The five seeds pass too.

**Cost.** None.
