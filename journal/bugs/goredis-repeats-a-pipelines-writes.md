# The go-redis package applied a pipeline's writes four times

**Found by** a reviewer and a tester, which were models. It was a regression of release 8, and took no fault.

**How it showed.** A pipeline had an `INCRBY`, an `SADD` of 17,000 members and a `GET`. The counter rose four times, and the caller got `EOF`. A `QUIT` amid a pipeline did the same. The agent reset its connection at a `SET` of 5 MiB.

**Cause.** The session ended at any error of the parser, and at `QUIT`, while whole commands were owed replies. go-redis then sends the pipeline again, under new ids.

**Fix.** The session skips a command that is too large with the node's own `resp.Skipper`, and answers each command behind a `QUIT` or an HTTP request with an error. `Next` has one way to end, which asserts that nothing is owed.
Looking for other ways to an end gave three more. A node closes beyond Redis's own limits of a million words or 512 MiB, so the session has none. A command without words got no reply, so go-redis timed out. And a `SUBSCRIBE` or `PING` that was waiting got none if a channel was lost.

A skipped command must bar the keys that it was to read. Barring all keys was simplest, but one large `SET` would then fail the rest of its pipeline. So `resp.Abridger` keeps the words that are short enough to be keys, up to 1 MiB, and only beyond that are all keys barred.

**Cost.** The error comes at the command's end, where a node gives it at the start.

**Tests.** `TestNothingAmidAPipelineMakesItRunTwice` and `TestWhatTheAgentRefusesItselfBarsItsKeys`. The session's fuzz test now counts replies.
