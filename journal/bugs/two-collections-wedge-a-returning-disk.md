# Two collections wedge a returning disk

**This is open**, and there was no time to try a fix. **Found by** a tester, which was a model. Two hashes of 27 MB shared a slot, on disks of 256 MiB and under overwrites. A node that had been stopped for 3 s filled its disk and stayed full, in five runs of five. So [the earlier fix](returning-node-never-fits-a-collection.md) does not cover disks in full.

**Cause.** Likely, but not proved: `lacksDiskToFork` compares a draft only with the distance to the brim. A second draft follows the first at once, and the file then takes no record, not even the drop.

**Test.** `test/known/bugs/two-collections-wedge-a-returning-disk.sh`.
