# A write can end as UNKNOWN while the disks fill

Part of row 65; [first seen](../full-disk.md#open) by the author of the reserve, in 2 of 12 runs on crowded processors. **Reproduced once, and open.** It is in `test/known`.

Eight writers filled three disks of 256 MB with values of 50 KB. With three cores for the nodes and the writers, 6 runs had no error but "the disk is full". Beside a compiler on the same cores, 1 of 6 had one `UNKNOWN`.
One pipeline of 60,000 values of 2 KB had 76 refusals as overloaded, where it had 572 before [the window was mended](bulk-load-refused-on-small-disks.md).

The cause has not been traced. A hand-over waits for its writes, so it should give no `UNKNOWN` by itself. But the first disk to fill hands thousands of slots over, and a starved node may then be suspected.
No run without the filling was made on the same crowded cores, so it may be starvation alone. No fix has been tried.

Fourteen later runs on four cores, beside test suites, had no error but "the disk is full". So there was still nothing to trace.
