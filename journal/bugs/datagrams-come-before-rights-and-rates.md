# A refused datagram is parsed, stored and believed

**Found by** a reviewer and two testers, which were models. Release 8 has all of it.

**How it showed.**

1. A user with `rate=1` and no right to scripts sent 25,000 scripts a second, and another user's median went from 0.25 to over 100 ms.
2. Such a user claimed in 20 packets a second to hold back 255 calls of 256. Two idle nodes counted as overloaded, and others' hot keys moved.
3. A user with `rate=20000` offered 80,000 calls a second, and another's p99 was 1.3 s. With no rate it was 44 ms.
4. In the reviewer's model, a user over its rate kept a node crowded for good after one stall.

**Cause.** The node parsed a command before it admitted it, and parsing stores a script. It believed any note of shedding. A call over the rate brought no hint, so retries tripled the packets in the socket that all users share. And such calls counted as wanted, so the throttle never saw all wanted calls served.

**Fix.**

- The rate and the command's right come before the parse.
- A note counts for no more than the node has asked of that user in the last 1.25 to 2.5 s. It counts as overload only if the call passes its rate and rights, and the node has asked because of its load. Writing the test showed that false notes could also keep a node crowded after a real flood.
- A user whose rate refuses over 3,200 calls a second is asked to hold back the rest. The refusals that still come carry the hint, and name the rate.
- The throttle ends when the rate, and not the node, is what refuses calls.

**Cost.** A command that turns out to need TCP spends the rate twice, once for each key until the client has learned that. In a flood over a rate, most callers are told that the node is overloaded, since a hint does not say why.

**Test.** These failed before: `TestADatagramThatIsRefusedStoresNoScript`, `TestANoteOfSheddingThatNobodyAskedForCountsForNothing`, `TestAFloodOverARateIsHeldBackByItsSenders`, `TestCallsOverARateDoNotKeepANodeCrowded` and `TestFalseNotesDoNotKeepANodeCrowded`. The three scripts pass.
