# A refused or interrupted import ruined a large collection

**Found by** a tester, which was a model.

**How it showed.** `import --overwrite` of a list of 9 MB met its prefix's limit, and said "not applied". The list then refused its commands, and exports lacked it. An export during a sound import lacked it too.

**Cause.** The first page replaced the collection, and passed as a write that shrinks. A later page was growth.

**Fix.** The pages form a second collection in the same register, which no command sees. Each leaf says on which of two sides it is, so the last page drops the old leaves and changes sides, and rewrites nothing. An import that fails cancels its pages, also when memory is full. Tidying drops any that have waited for 5 minutes. This is format 7; see `register/pages.go`.

**Weighed, and not built.** A hidden key and a rename would send the whole collection again in one accept. A check for room beforehand does not help an import that is killed.

**Tests.** `TestAnImportThatIsCutShortOrDisturbedSpoilsNoCollection` fails if a page removes the value, and `TestAbandonedPagesAreDropped` without the tidying. `TestARestoreInPagesReplacesAllOrNothing` mixes pages with writes, undone scripts and failovers. `TestAPageThatFindsNoRoomChangesNothing` caught the first draft, in which a prefix past its limit refused the cancellation. The simulator caught another slip: a restore took every condition for `NX`.

The script passes, and so does `export-lacks-a-collection-being-overwritten.sh`. `repeated-copy-leaves-a-stub.sh` passes, but it waits for a half-written key, and so now interrupts too late. In one run a sorted set of 63 MB replaced another while each of three nodes was killed in turn; each look showed one of the two whole.

**Cost.** Both collections must fit for a moment. If they do not, the import waits for the retry window and 30 s, while its pages take the room that was left, and then fails with the key as it was. The pages of a killed import take memory for 5 minutes.
