# A delete without an id was refused for want of room

**Found by** the simulator, once it held each refusal against the manual. It was not tried on real nodes.

**How it showed.** With memory beyond 110% of its limit, or disks at their brim, a plain `DEL` got `OOM` or `TRYAGAIN`. A second try worked. It came in about one of 250 runs that end with too little room.

**Cause.** A node lends an id to a write that it forwards, unless the owner has said that it is short of room. A node with no link to the owner forwards in its first frame, before it has heard anything. The lent id's receipt was then larger than what the delete freed.

**Fix.** A write that is refused for room under a lent id goes again without one. If a later command of its connection has run meanwhile, it gets `TRYAGAIN`, as any overtaken request does.

**Test.** `TestADeleteIsNotRefusedForItsLentID`, with a planted mistake.

**Not taken.** The owner could allow the receipt, but members at their brim would refuse it. The forwarder could lend only after it has heard the owner, but each first write on a link would then be `UNKNOWN` at a failover.

**Cost.** A round trip more for such a write.
