# A virtual machine that is reverted with its memory can lose writes

**Found by** reading; the manual warned of it (row 60 of the known bugs). **It is open, and no rule among the nodes can mend it.**

**How it shows.** `test/known/bugs/reverted-with-memory.sh` has no virtual machine. It puts a node's directory and marker back together, in the same files, which is what such a snapshot leaves once the process has restarted. It first put them back as new files, and stopped showing the bug once the marker knew its file. The node and the member that missed a write serve the old value.

**Why there is no fix.** Of three members, n3 is down, and n1 is snapshotted. Take two histories:

1. n1 is paused at that moment, n2 dies, and n1 wakes up beside n3.
2. n1 and n2 acknowledge a write, n2 dies, and n1 is reverted and wakes up beside n3.

In both, n1 and n3 have the same memory and disks, get the same messages, and see the same leap of the time of day. In the first they must serve, as a pause and one death are within every promise. So they serve in the second.

**What was weighed.** Treating a leap of the clock as a reboot takes the vote from every paused machine, and misses a revert that sets the clock back too. A peer's note helps only if that peer is in reach, and n3 has none.
Only the hypervisor knows. Some publish a generation id that changes at a revert, and a node could stop on that. There was no virtual machine to build or test it on.
