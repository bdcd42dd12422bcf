# Writes of an interrupted import landed after the next one

Seen once by a tester, which was a model, in the fix of [the backup that did not fit](backup-does-not-fit-its-own-cluster.md).

An import of Monday's file hung on a frozen node, and was interrupted. Tuesday's was imported, and the application deleted the keys. The node thawed, and deleted keys came back.

An import's writes have no id, and run only while the slot's floor is below the one that this import would set. With [the first fix of the floor](second-restore-repeats-tokens.md), an older file had a higher floor, so Tuesday's did not shut out Monday's writes.

The floor has followed the clock since then. That left files with versions forced above the clock's line, so the writes' bound is now never above that line, which every later import reaches.

`TestAnyLaterImportShutsOutTheWritesOfOneThatWasCutShort` fails for such a file without the bound. A later change had dropped that test, which a tester noticed; it now runs on real nodes. The tester's script passed in three runs. It was not run here on the build that had the bug.
