# A delete ran behind a transaction that the agent had refused itself

**Found by** a reviewer and a tester, which were models.

**How it showed.** A pipeline read 1,001 keys in a transaction, and deleted them. `EXEC` got `EXECABORT`, `DEL` ran, and the values were gone unread. go-redis shares the code.

**Cause.** The session gave its own refusals to the engine as commands that had their reply, and the engine skipped those.

**Fix.** `turnDown` is the one way in which a session refuses a command with keys. The engine describes it as any other, never sends it, and judges it by the same rule. A doomed transaction keeps its steps for that, and bars all keys if there was no room for some.
That also covers a pop's bad timeout, an outage while a pop waits, a command in subscriber mode, and a login beyond the limit.

Reading the code gave two more holes. The engine's own refusal of a command that its id makes too large was looked at only after the first round had been sent. And a write whose keys were unknown, such as a transaction with an unknown step, passed every bar.

**Cost.** Such a refusal needs the nodes' list of commands, so at the start of an outage it can take the timeout.

**Tests.** `TestWhatTheAgentRefusesItselfBarsItsKeys` and `TestABarStopsATransactionWhoseKeysAreNotAllKnown`.
