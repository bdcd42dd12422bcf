# A refusal aborted the transaction of a later `WATCH`

**Found by** a tester, which was a model. Release 8 was right.

**How it showed.** One pipeline had a `WATCH`, a read that the owner refused, an `UNWATCH`, and then another `WATCH` with its transaction. That got `EXECABORT`.

**Cause.** A call noted that it began behind a `WATCH`, but not behind which. Its refusal came back after the next had begun.

**Fix.** A session notes the place of its guard's first `WATCH`, and only later calls can doom it. It costs nothing.

**Test.** `TestARefusalFromBeforeAnUnwatchFailsNoLaterExec`.
