# A virtual machine that was reverted with its memory lost writes

**Found by** reading; the manual warned of it (row 60 of the known bugs). Under QEMU, ed15fc2 then lost an acknowledged write in three runs of three.

**How it showed.** Of three members, n3 is down, and n1 is snapshotted. n1 and n2 acknowledge a write, n2 dies, and n1 is reverted. n1 and n3 serve the old value, for good.

**Cause.** The marker tells a restart from a reboot by outliving only the first. A snapshot of the memory brings it back with the disk, and the running process too.

**Fix.** The node asks the hypervisor before it sends anything. [reverts.md](../reverts.md) has the design, the tests and the cost.

## The limit

If the hypervisor tells nothing, no rule among the nodes can help. Take two histories:

1. n1 is paused at the moment of the snapshot, n2 dies, and n1 wakes up beside n3.
2. n1 and n2 acknowledge a write, n2 dies, and n1 is reverted and wakes up beside n3.

In both, n1 and n3 have the same memory and disks, get the same messages, and see the same leap of the time of day. In the first they must serve, as a pause and one death are within every promise. So they serve in the second.

Treating a leap of the clock as a reboot takes the vote from every paused machine, and misses a revert that sets the clock back too. A peer's note helps only if that peer is in reach, and n3 has none.
So that is a stated limit, and `regrid status` says on which nodes it holds.
