# Waits that had ended used up the watches

**Found by** a tester, which was a model.

**How it showed.** 200 callers each waited for 2 ms on ever new keys, at a node of 256 MiB. Over 80% were told that the node watches as many keys as it can.

**Cause.** A feed ends only when its held read is back, and it started one more for a watcher that might return. So it stayed for up to a second after its wait.

**Fix.** Once a quarter of the room is taken, a feed with no watcher starts no further read, and the feed of a wait asks for a hold of only its own age, from 10 ms on. So it outlasts its wait by about as long as that took. None of 310,000 waits was then refused.

To drop such feeds when room is needed was not built. Their reads would still be out, and nothing would count or bound those.

**Cost.** At such a node, a long wait on a new key makes about six more reads in its first half second. Subscriptions make none.

**Test.** `TestBriefWaitsOnEverNewKeysDoNotUseUpTheRoom`, which failed before.
