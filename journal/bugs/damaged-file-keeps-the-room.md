# A damaged file kept its reserve, and its successor had no room

**Found by** a tester, which was a model (row 55 of the known bugs).

**Cause.** Setting a file aside only renamed it, and more than half of it is room that holds nothing.

**Fix.** Its blank extents are given back first. It reads the same afterwards. A reserve that has been written is kept, since with a damaged file nothing says which extents are stale.

**Test.** `TestAFileThatIsSetAsideGivesItsReserveBackAndReadsTheSame`.
