# The highest --after made a cluster whose exports could not be imported

**Found by** a tester, which was a model, by reading [the rule for high versions](high-versions-still-lower-tokens.md). It was never released. I reproduced it in the arithmetic only.

**Cause.** `--after` took as much as a file may hold, and an import goes 2^32 above it. Every later export then had a version that no import takes.

**Fix.** It has the bound that the clock's line has, which leaves 2^49 for later changes and imports. Also, `import --check` passed a file that would be refused without `--after`, and now says so.

**Tests.** `TestAnyAfterThatIsTakenLeavesRoomForTheNextBackup` and `TestNothingThatAWriterDoesStopsBackups` failed before.

**Cost.** An import that was given that very bound prints a number which the next does not take. Its exports can still be imported.
