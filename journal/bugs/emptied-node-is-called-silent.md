# Status calls an emptied node silent

**This is open.** **Found by** a tester, which was a model.

**How it shows.** After a power cut with two of five directories emptied, status says "No answer" of nodes that it also lists as joining. The manual reads as if no operator were needed. Both `resume` and `node remove --lost` end the outage.

**Cause.** An emptied node has a new id, and replaces its earlier disk by a change of the map, whose slot is among those that wait. The wait is right, since the volume may only be unmounted.

**A fix** is in dd758575. 2e628656 took it out again, since no tester had tried it.

**Test.** `test/known/bugs/emptied-node-is-called-silent.sh`.

**Also seen.** Slots served 12 s after `resume` with two nodes frozen. By reading, each of two inspections waits 4 s for a silent node. A shorter wait would sooner leave out one that is only busy.
