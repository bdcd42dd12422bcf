# A volume that returned to its machine made leases late

**Found by** a tester, which was a model. It gave wrong answers.

**How it showed.** One node of three ran on another machine with its volume, and went back to the first, which had not rebooted. Its leases and expiries then ended 13 s late, the length of the last move.

**Cause.** A stored date counted as exact if it named the present boot. But the disk's clock loses time at each change of boot. After A, B, A the dates of the first stay were exact again, so the node asked nobody.
By reading, a revert with memory and then a lost marker do the same, since the era falls back to zero.

**Fix.** Dates name a *stay* on a kernel's clock (`persist.Stay`). The upper half of the number names the clock. The lower half, which goes into dates, is kept if the last commit was made on that clock, and is drawn anew otherwise.
That covers both cases, whatever made the id come back. No format changes, and a restart into the new release keeps its dates exact.

I first meant to take back what had been loaded on meeting another boot's commit. But shards load at once, and only one sees those notes. Reading the last commit first is simpler.

**Cost.** A start reads its last commit twice. A node that has rebooted under this release, and then goes back to an earlier one, asks for its ages as after a reboot.

**Tests.** `TestAVolumeThatReturnsToItsMachineMakesNoLockLate`, which fails with the old rule planted, and `TestEachStayOnAClockHasABootOfItsOwn`. The script and its control pass. The revert was not tried on real nodes.
