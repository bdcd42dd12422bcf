# At a node, a write destroyed what a like command had failed to read

**Found by** a tester, which was a model. Release 8 lost these too. **It is half mended.**

**How it showed.** In one stock pipeline, with no fault, a list was lost in three ways.

1. Its `RENAME` was refused, and the next `RENAME` replaced it.
2. A script was refused as it read the list, and the same script with other arguments deleted it.
3. A transaction was refused, and one with the same commands on other keys deleted it.

**Cause.** [Likeness](stock-client-deletes-unread-keys.md) goes by names and digests alone, and takes it that such a write shows the data itself.

**Fix,** for the first. `RENAME` is like nothing, and `COPY` only like a copy of the same source.

**Cost.** In a stock pipeline, unlike ones that share a key take a commit each.

**Taken back.** At first the commands that store a union, intersection or difference were like nothing too. A claim does not tell sources from destinations, so all that shared a mere source took a commit each.
A tester, which was a model, sent 3,000 `SUNIONSTORE`s a second on one connection, and its `GET`s of other keys took 1 to 4.7 s, against 2 ms in release 8.
They are alike again, so one can still overwrite the source of a refused one. `TestAWriteThatWaitsForAReadHoldsUpNoOtherSlotAndNoCounter` has the stall.

**Not built,** for the others. A node cannot tell what a script's arguments mean. If they counted, all calls of one script on a hot key would take a commit each, as `GET` and `SET` in turn do at under 1,000 a second.
To bar them without that wait would miss this case, whose refusal comes from the owner after the delete has left. The packages do count arguments, since they can chain by ids.

**Test.** `TestNoWriteDestroysWhatARefusedCommandWasToShow` has the first. The [rest](../../test/known/bugs/alike-write-destroys-unread.sh) is expected to fail.
