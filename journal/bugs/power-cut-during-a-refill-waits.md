# After a power cut during a refill, slots wait for the old disk

**Found by** a tester, which was a model (row N47). All five machines were back, one with the empty disk that had replaced its own. The slots that had not moved yet stayed down, and status asked for a node that it listed as up.

**Cause.** The replaced disk is a node of its own in the map, and counted as silent. A member neither asked for a permit while it was a voter, nor would it have got one.

**Fix.** A disk whose successor answers counts as an emptied member, as one that is declared lost does. That is the second row of the table in [old disks](../../docs/reference.md#old-disks), which already counted empty disks as bad. `recover` still wants such a disk declared lost, since it gives data up.

**Cost.** A disk that was only swapped out for a while now counts as bad at once, without `--lost`.

**Test.** `TestAReplacedDiskIsNotAwaitedAfterAPowerCut` failed before. It also catches the planted mistake of not waiting for the successor. The script passes.

**The exhaustive search** has the rule too (`--replacements`). A spare takes a node's name, and that node may go on voting, as a lost one may not. Its disk counts as bad only once a permit has rested on the successor's answer.
With three members it found no fault: `TestReplacedDisks` has four worlds of 116,000 states in all, and two worlds with a second campaign had 1.3 million each.
It finds a lost write if the successor need not answer, and if a member that has accounted for the replaced disk goes on without a permit. Two searches of five members were stopped unfinished after 80 s.
