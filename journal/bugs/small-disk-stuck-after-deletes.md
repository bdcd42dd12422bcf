# A small disk stayed stuck after its keys were deleted

Part of rows 3 and 46. The journal admitted it, and a tester (a model) showed it with `small-disk-stuck-after-deletes`.

**Cause.** A node learned its limit from a commit that failed. By then the states were in memory, and deletes stood in line behind them.

**Fix.** A node accepts only what its file has room for, and keeps room to write all live data once more. [full-disk.md](../full-disk.md#no-commit-may-lack-room) has the options, the faults on the way, and the price.

**Tests.** `TestSmallDisksComeBackAfterBurstsThatAreLargerThanThey` and its neighbours. The script now passes.

**What it broke.** The first tester who read this change found [a load that overran it](bulk-load-wedges-full-disks.md), and outages at the new ceiling, which have files of their own.
