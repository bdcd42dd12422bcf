# Status called an emptied node silent

**Found by** a tester, which was a model. After a power cut with two of five directories emptied, status said "No answer" of nodes that it also listed as joining. The manual read as if no operator were needed.

**Cause.** An emptied node has a new id, and replaces its earlier disk by a change of the map, whose slot was among those that waited. The wait is right, since the volume may only be unmounted.

**Fix.** Status says that the node runs on an empty directory, and what to do. So does the manual. Both `resume` and `node remove --lost` ended the outage.

**Test.** `TestANodeOnAnEmptyDirectoryIsNotCalledSilent`.

**Left as it is.** The tester also saw slots serve only 7 to 13 s after `resume`. It took 2.5 s with two nodes dead, and 12 s with two frozen, on shared cores.
By reading, each of two inspections waits 4 s for a silent node. A shorter wait would sooner leave out one that is only busy.
