# A test removed its markers while a node put them back

**Found by** CI, which failed once on `TestARefilledDiskKeepsItsVoteThroughAPowerCut` with "directory not empty". Every assertion of the test had held.

**Cause.** Cleanups run in reverse order. A marker directory that a test made after its cluster was so removed before the nodes were killed, and a node writes a deleted marker again every 250 ms. Three more tests had that order.

**Fix.** All marker directories are under one root, which goes after the last test. Data directories were safe: `t.TempDir` registers one cleanup, at its first call, and that precedes the cluster.

**Test.** The test itself, under `strace -e inject=unlinkat:delay_exit=150000`. It failed 3 of 3 times in that way before the fix, and passed 3 of 3 after it.

**What failed.** Renewing the marker every 50 µs did not show the race in 8 runs.
