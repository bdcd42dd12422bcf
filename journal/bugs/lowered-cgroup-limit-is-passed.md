# A node stayed over its budget after its cgroup's limit fell

Part of row K61, [found](../check-room.md) by a tester, which was a model. After a fall from 1 GiB, 152 MiB stayed resident of a budget of 144.

**Cause.** A profile showed 26 MB of assembled values. Their cache got its lower limit, but heeded it only when a value was added, and a full or idle node adds none.

**Fix.** The cache is trimmed when its limit is set. The script's node then had 131 and 133 MiB.

**Test.** `TestALowerLimitDropsAssembledValuesAtOnce`.

**Left.** No key is evicted, so data that alone exceeds a new budget stays until it is deleted.
