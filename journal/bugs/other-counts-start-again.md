# Some counts still start again after the clocks step back

**Found by** a tester, which was a model.

**How it shows.** After a step back, an expired count starts again for `INCREX` with `BYFLOAT`, and for a booking that names an extended shift's former end. So does any count whose record has gone.

**Cause.** [The register](quota-starts-again-within-its-shift.md) keeps only an integer's last deadline, and compares it only when an integer is added.

**Fix.** Any decimal number counts, and its key keeps the span of the ends that it has had. When the record goes, the slot's header covers that span, among eight at most (package `spans`). No addition makes a key with an end that either covers.

**Rejected.** To refuse every earlier deadline would shut a key or a slot for a year, after clocks that were a year fast. Spans leave out the time that was skipped.

**Tests.** `TestNoOtherCountStartsAgain` and `TestAnEndedCountTakesNoRoomAndYetDoesNotStartAgain` fail without the fix. `TestAMomentOfFastClocksShutsNoCount` has the other side. The script passes, also with a step long after the end.
In the simulator, `TestAnEndedCountStaysEnded` takes the header through a takeover, restarts and a move, and catches four planted mistakes.

**Cost.** A slot cannot know which keys had which ends. So after a step back, new counts can get `TRYAGAIN` while their ends lie in time that the clocks have shown before. A header takes up to 130 more bytes, and a number whose `EXAT` has moved up to 10.
