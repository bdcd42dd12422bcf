# Lost nodes with full disks served a second history

**Found by** a tester, which was a model (row 13 of the known bugs). They could not store that they were lost, and so never acted on it. See [the identity file](full-disks-forget-strict.md).

**Test.** `TestALostNodeThatCannotWriteItsDiskStillGivesUp`.
