# With versions above the clock's line, a later import can still lower tokens

Found by a tester (a model) in [the last mend](high-version-makes-newer-backup-lower-tokens.md) of the second restore. **Open.** It is in `test/known`.

**How it shows.** It takes a writer who has restored a version above the line, such as Unix microseconds. Import A, export B, import B and import A again: tokens fall by 2.4e12. They fall too if the line passes that version between two exports.

**Cause.** No file knows of the imports that followed it, and above the line the clock no longer orders the floors. That mend widened the first case, from at most 2^32.

**Left to try.** No formula was found. Import could refuse such a file unless it is told the last floor.
