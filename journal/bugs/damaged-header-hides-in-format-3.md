# In an upgrade from release 3, damage to the last commit's header was hidden

**Found by** reading (row 57 of the known bugs). I reproduced it on three upgraded nodes of a cluster that 8df9e75 had founded.

**How it showed.** n1 and n2 save a write and crash, and the first sector of n1's last commit reads as zeros. n1 started with no sign or doubt, and plain `resume` beside n3 served the old value.

**Cause.** Format 3 has no checksums in its sectors, and stale bytes are what normally lies behind the last commit. The run record's last synced commit lags by up to a second.

**Fix.** In that format each commit also writes its number into the run record, behind its own write and before their one sync. A file with fewer commits is in [doubt](overwritten-data-file-hides.md). Release 3 ignores the field.

**Cost.** Until an upgrade from release 3 is finished, a commit takes one more block, and is never asynchronous. I did not measure that.

**The rest of the row.** [A stalled write](failed-write-leaves-a-false-sign.md) leaves no sign in any format. Nodes that still run 8df9e75 keep that release's split brain, and this fault too: both lie in what such a node does with its own disk and its own campaigns. Upgrading it is the fix.

**Test.** `TestABrokenLastCommitOfFormat3LeavesADoubt`.
