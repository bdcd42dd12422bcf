# An import beside a slow clock lowered tokens

**Found by** a tester, which was a model, from the lead K101. f835d525 has it too.

**How it showed.** A file was restored for a second time, into three nodes. One was down, and one had a clock that was 40 s slow. The import exited with 0. The next token was below those of the lost cluster, and an id that had run there ran again.

**Cause.** The import sets all floors by the time in one reply to `REG.FLOOR`. While no majority of the clocks agrees, that is its owner's own.

**Fix.** The import adds `AGREED`, at which the owner refuses as it does `EXAT`. The plain form stays, since clients date their ids by it, and an export must go on.

To refuse `REG.RAISEFLOOR` instead would have needed no new word. But the clocks can come to agree between the reading of the time and the raising.

**Test.** `TestNothingIsImportedWhileTheClocksDisagree` fails without the fix. The script passes.

**Cost.** An import fails after 30 s in which no majority of the clocks agrees.
