# Two collections wedge a returning disk

**Found by** a tester, which was a model. Two hashes of 27 MB shared a slot, on disks of 256 MiB and under overwrites. A node that had been stopped for 3 s filled its disk and stayed full, in five runs of five. So [the earlier fix](returning-node-never-fits-a-collection.md) did not cover disks in full.

**Cause.** Likely, but not proved: `lacksDiskToFork` compared a draft only with the distance to the brim. A second draft follows the first at once, and the file then takes no record, not even the drop.

**Fix.** A fork adds all of a register's parts to what the next pass must write, with no record that the file's allowance would count. A member now [sheds the old state](refill-stops-a-slot-with-one-node-down.md) if the fork is larger than that allowance. The new one then arrives as ordinary records.

**Test.** `TestAMemberForksNoMoreThanItsDiskCanTakeAtOnce`. The script passed three runs of three, and the node's data never rose above its 59 MiB.
