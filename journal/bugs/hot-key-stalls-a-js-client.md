# A busy key stalled a JavaScript client

**Found by** a tester, which was a model. No release had it.

**How it showed.** Callers that shared an ioredis client made 2,000 reads and 2,000 writes a second of one key. With a `commandTimeout` of 1 s, 95% got `TRYAGAIN`.

**Cause.** In e0ce76c4 [reads lost their ids](package-read-is-overtaken-at-a-limit.md), so each pair took a round trip. A shared connection is a pipeline, though no caller makes one.

**Fix.** Small reads take ids again, in all three languages, and are also sent as they are.

**Test.** `pairs-go-together` failed before in all three. The tester's script passes, and its slowest call took 74 ms.

**Cost.** One more read for each that takes an id.
