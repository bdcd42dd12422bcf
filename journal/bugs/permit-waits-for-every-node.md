# Slots that need a permit wait while any node is down

Row 63 of the known bugs, found by reading. **Reproduced; it has no safe fix,** and the manual says what happens.

**How it shows.** Six nodes with three replicas lose power. n1 comes back without its data file, and n6 stays down. The 2,730 slots of n1, n2 and n3 wait, though n6 is no member. Status advises starting it, or `resume`. They served once n6 was back.

**Why it must be so.** The members cannot tell this from another history: the slot had moved to n2, n3 and n6, n3 missed the move, and n2 is a hidden old disk from before it. Only n6 then has the later writes, and one old disk is within the promise.
The [exhaustive search](../exhaustive-search.md) found that loss when the rule ignored silent nodes, and the planted mistake "a permit although nodes are silent" shows it. The map cannot say that no slot has moved, since it may be as old as the disks.

The manual had promised service "at once" with all members back but the lost, and did not name this.

**Since then,** a permit [does without nodes whose slots had been rebuilt](../absent-nodes.md#the-permit), and status names the others.
