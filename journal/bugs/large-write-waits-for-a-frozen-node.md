# A large write waited for a frozen node

**Found by** a tester of [the fix for slow uploads](go-client-cannot-finish-a-slow-upload.md), which was a model. No release had it.

**How it showed.** Two of five nodes froze. A few of the Go client's writes of 64 KiB waited 3.6 s on a fast link. Release 8 needed 0.2 s.

**Cause.** When one call's hedge wins, the other calls of its connection are withdrawn, after as little as 30 ms. A large one took that for its own time on the way, and went to a connection of its own, with no hedge. That could be to the second frozen node.

**Fix.** It goes apart only once the call is 1.25 s old. Until then it is sent and hedged like any other.
The age is the call's and not the attempt's, since other calls' hedges could otherwise withdraw a slow upload early each time.

**Cost.** Such an upload may be begun once or twice more. A call that is older can still wait 3 s for a frozen node's greeting.

**Test.** `TestALargeWriteGoesApartOnlyAfterALongSilence` failed before. The tester's script passes.
