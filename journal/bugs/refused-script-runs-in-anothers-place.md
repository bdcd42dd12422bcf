# A refused script ran, and the next command got its reply

**Found by** a tester, which was a model.

**How it showed.** A connection pipelined two `EVALSHA`s of scripts that were loaded at another node. While the first was looked up, its user lost an unrelated right. The first got `NOAUTH` and ran. The second never ran, and got the first one's reply.

**Cause.** The blocker of a look-up was an empty struct. `withdraw` dropped it and let the connection go on. The look-up's goroutine then took the next command's blocker for its own, and ran its own words.

**Fix.** The blocker has an address, and a look-up acts only on its own. The session also forgets that it has asked for the script, since no answer has come.

A job is the only other goroutine that comes back to a session. Its blocker is dropped only by a close, after which nothing runs.

**Cost.** None.

**Test.** `TestAScriptThatIsRefusedAsRightsChangeDoesNotRunInAnothersPlace`, which failed before.
