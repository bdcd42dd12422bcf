# The rollout takes a pod that the majority needs, beside a full disk

**Found by** a tester, which was a model (row N50). One of three disks was full, its pod stayed ready, and `rollout.sh` evicted a sound one. A tenth of the reads failed.

**Cause.** Once a node had been ready, only a lost majority made it unready.

**Fix.** A node is not ready while its disk is full and most of its neighbours say that they have room. So the disruption budget also holds a drain back.

**A first idea that fails.** Making every full node unready would empty the clients' service when all disks fill together, just when clients must delete keys.

**Cost.** A rollout waits until that disk has room. A node that is behind for lack of memory is still ready; I have not tried that case.

**Test.** `TestANodeWhoseDiskAloneIsFullIsNotReady` failed before. The script passes.
