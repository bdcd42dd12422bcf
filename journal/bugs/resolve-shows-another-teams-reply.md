# `REG.RESOLVE` showed another team's reply

**Found by** a tester, which was a model. A script's first key was shared, and its reply held the value of a second, private key. Another user guessed the id, and read the reply with `REG.RESOLVE`.

**Cause.** A receipt had no user, and `REG.RESOLVE` needs rights to the first key alone.

**Fix.** [Receipts have a user](anothers-lane-makes-a-write-run-twice.md). Another gets the reply only if it may read every key, or repeats the command and may read that command's keys. Otherwise it gets `IDEXPIRED`, and nothing runs.

**Wrong at first.** The first fix took an equal hash for proof of the same keys. That hash has 32 bits, so one can search for a harmless command that has it.
A receipt of several keys now holds 8 bytes of their SHA-256, and the request says whether its user may read the keys that it names.

**Cost.** 9 more bytes in such a receipt. A write-only user's repeat of another user's write gets `IDEXPIRED`. Receipts from before the upgrade's finish have no user, and stay open for their window.

**Tests.** `TestAnotherUserGetsAReplyOnlyByRepeatingItsCommand` and `TestACommandWithTheSameHashGetsNoReplyAboutHiddenKeys` fail without the check.
