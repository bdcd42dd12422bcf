# Sound disks that release 4 had rebooted took themselves for superseded

**Found by** a tester, which was a model, in [the list of a disk's incarnations](rebooted-original-of-a-clone-counts.md).

**How it showed.** Nodes of release 4 lost power twice, and were then upgraded. Up to 1,152 slots stayed down with all five back.

**Cause.** Release 4 keeps no such list. The header named an incarnation that was missing from it, and that passed for proof of a copy.

**Fix.** The list counts only from version 5 on, and a mark shows where an earlier release has erased it.

**Tests.** `TestAFileShowsThatAnEarlierReleaseHasErasedItsPast`, `TestADiskThatRebootsBeforeItsGrantIsNotSuperseded`.
