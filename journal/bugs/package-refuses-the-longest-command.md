# The longest command was refused through a package

**Found by** a tester, which was a model.

**How it showed.** An `SADD` of 16,398 members ran unwrapped, and was refused through the Python package.

**Cause.** `ONCE` and its id counted among a command's 16,400 words and 4 MiB.

**Fix.** A command that starts with `ONCE` may have two words and 128 bytes more. The Go client's own check leaves them out too. A node of an earlier release still refuses it.

**Test.** `TestAnIDTakesNoRoomFromItsCommand` failed before. The script passes.

**Cost.** None.
