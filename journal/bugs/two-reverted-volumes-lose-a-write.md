# Four of five went on by themselves, and lost a write to two reverted volumes

**Found by** a tester, which was a model (rows 10 and 68 of the known bugs).

**How it showed.** Two nodes of five are down, and two other volumes are snapshotted. A write is acknowledged. After a power cut both are reverted, and the third holder is late.
The four served the old value after 5 s, and overwrote the fifth when it came. Three disks had been intact throughout, and status said healthy.

**Cause.** The default assumed one hidden old disk, where the promise allows two. No rule can do better with four: their disks are the same as if nothing had been written after the snapshots and the fifth had died.

**Fix.** Strict is the default, and the zero value of `paxos.Automatic`, so a node that has not heard the setting, or has forgotten it, is strict. The earlier rule is `resume --automatic four-of-five`.
A map of release 4 is strict unless it says `on`. That release reads a missing field as four of five, so the first upgraded node writes `strict` into the map for the others. Release 3 has no such field, and its nodes keep their rule until they are upgraded.
`four-of-five` waits for `upgrade finish`, because an old node drops the field when it edits the map, and two old nodes could then exchange overrides that do not fit.

**Cost.** After a majority reboots with one member away, slots wait for it, for `regrid resume`, or for `node remove --lost`. That includes a node that comes back with an empty directory, since its earlier disk may yet return.

**Tests.** `TestTwoRevertedVolumesLoseNothing`, `TestFourOfFiveWaitForTheOperator` and `TestOneUpgradedNodeMakesThoseOfRelease4Strict` in `test/e2e`; the simulator's stories are strict unless they choose, and the mistake
"a strict rule that ends with the grace" is caught. The tests of the earlier rule, and two kinds of fault in `regrid chaos`, choose it first.

**The loosened restore.** The fault run and the simulator had touched `pulse` when they overwrote a file, so that the restore showed. Neither does any more: such a file has a [doubt](overwritten-data-file-hides.md).
