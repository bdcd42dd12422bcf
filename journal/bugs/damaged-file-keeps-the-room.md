# A damaged file kept its reserve, and its successor had no room

**Found by** a tester, which was a model (row 55 of the known bugs).

**Cause.** Setting a file aside only renamed it, and more than half of it is room that holds nothing.

**Fix.** Its blank extents are given back first. It reads the same afterwards. A reserve that has been written is kept, since with a damaged file nothing says which extents are stale.

**Test.** `TestAFileThatIsSetAsideGivesItsReserveBackAndReadsTheSame`.

**The script still fails.** The file shrinks from 148 to 63 MiB, and the node is refilled and votes. But 200 MiB do not hold that beside a new file's reserve, so the disk counts as full and the node owns nothing.
The rest may be the last copy of something, so only the operator may delete it. Status said to do that once the cluster was healthy, which it could not become. It says "once none is degraded".

Since files hold less that is stale, 45 MiB of data fit. The script has 50.

**A second look** found no safe way to get the room. Cutting the file down to its newest window would free at most the 18 MiB that are not live, and needs headers that may be the damaged part.
Deleting it unasked breaks the manual's word, and the node cannot know that no slot is about to need `recover`. The node votes in every slot meanwhile, and status names both the full disk and the file.
