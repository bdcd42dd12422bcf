# A full disk refused `node remove --lost`

**Found by** a tester, which was a model (row 46 of the known bugs). The declaration needed a new file. See [the identity file](full-disks-forget-strict.md).

**Test.** `TestAFullDiskTakesAChange`.
