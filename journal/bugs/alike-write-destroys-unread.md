# At a node, a write destroyed what a like command had failed to read

**Found by** a tester, which was a model. Release 8 lost these too. **It is half mended.**

**How it showed.** In one stock pipeline, with no fault, a list was lost in three ways.

1. Its `RENAME` was refused, and the next `RENAME` replaced it.
2. A script was refused as it read the list, and the same script with other arguments deleted it.
3. A transaction was refused, and one with the same commands on other keys deleted it.

**Cause.** [Likeness](stock-client-deletes-unread-keys.md) goes by names and digests alone, and takes it that such a write shows the data itself.

**Fix,** for the first. `RENAME`, `COPY` and the commands that store a union, intersection or difference are like nothing.

**Cost.** In a stock pipeline, such commands that share a key take a commit each.

**Not built,** for the others. A node cannot tell what a script's arguments mean. If they counted, all calls of one script on a hot key would take a commit each, as `GET` and `SET` in turn do at under 1,000 a second.
To bar them without that wait would miss this case, whose refusal comes from the owner after the delete has left. The packages do count arguments, since they can chain by ids.

**Test.** `TestNoWriteDestroysWhatARefusedCommandWasToShow` has the first. The [rest](../../test/known/bugs/alike-write-destroys-unread.sh) is expected to fail.
