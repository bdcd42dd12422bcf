# A node could not start on sectors of 16 KiB

Part of row 67. A tester (a model) saw it on XFS, and it was reproduced on a loop device: "the disk has failed: ... invalid argument".

**Cause.** Direct writes must be whole sectors, and the file's block is 4 KiB.

**Fix.** Where the kernel says that direct I/O needs more than a block, the file goes through the page cache, as it does where there is no direct I/O.

**Test.** `TestAStoreWorksOnSectorsOf16KiB`, which needs root. A real node took 5,000 keys there, was killed, and had them all.

**Cost.** On such a disk the cache holds a second copy, and a commit rewrites the earlier ones in its sector. Were a power cut to ruin that sector, the node would find damage, and be refilled.
