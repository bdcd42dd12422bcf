# A JavaScript follower was lost by a reconnect in an outage

**Found by** a tester, which was a model.

**How it showed.** ioredis connected anew while the majority was paused, and never heard of its prefix again. f835d525's package did not have this.

**Cause.** A subscription that no node confirms in time fails. Nobody awaits the one with which the library restores its patterns, and it then forgets them.

**Fix.** A pattern that a node had confirmed on an earlier socket is kept, and confirmed to the library. The client emits the outage's errors until a node serves it.

**Test.** "a follower outlasts an outage in which ioredis connects anew" failed before. The script passes.
