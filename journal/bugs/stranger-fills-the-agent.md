# A client without a password made the agent hold a gigabyte

**Found by** a tester, which was a model.

**How it showed.** Four connections opened `MULTI` and queued commands of 16,000 empty words. The agent held over 1 GiB.

**Cause.** Queued steps needed no login, counted only the bytes within words, and counted toward no limit. Half-sent commands passed the limit too.

**Fix.** Until a node has taken its login, a session holds 64 KiB of commands and as much of a transaction. For more it asks a node, and skips the command with that node's error. Steps count with their real memory. Beyond 320 MiB in all, every client has a stranger's room.
Refusing a stranger's `MULTI` itself was turned down: its steps would run one by one if the login were taken meanwhile.

**Cost.** One round trip before a fresh login's first large command. The script's agent now has 27 MiB.

**Tests.** `TestTheAgentHoldsLittleForAStrangerAndCountsWhatItHolds` and `TestNothingLongIsHeldOnceAllRoomIsTaken`.
