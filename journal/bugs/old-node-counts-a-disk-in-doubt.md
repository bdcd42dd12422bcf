# A plain `resume` through a node of release 4 counted a disk in doubt

**Found by** a tester, which was a model, by reading. I reproduced it.

**How it showed.** After a power cut an upgraded node is back with a file that was changed late, as by a copy from the last 3 s, beside a node of release 4. A plain `resume` through that one resumed all 16,384 slots.

**Cause.** Release 4 knows no doubts, and the upgraded node told it that it was once trusted.

**Fix.** That of [the superseded original](old-node-counts-a-superseded-original.md), with its cost: a node of an earlier release plans no rescue of a slot in which an upgraded one was once trusted. `--automatic on` took [another](old-node-resumes-by-itself-with-an-original.md).

**Test.** `TestANodeOfRelease4CountsNoUpgradedDiskInDoubt`.
