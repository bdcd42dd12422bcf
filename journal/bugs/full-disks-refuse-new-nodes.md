# No node could join disks at their brim

A new find, by a tester (a model), and a regression of [the rule that no commit may lack room](../full-disk.md#no-commit-may-lack-room). The script is `full-disks-refuse-new-nodes`.

**How it showed.** Three disks were filled to their brim. The status advised adding nodes, but new ones waited to join for good.

**Cause.** Owners let the cluster map grow however full they are, but acceptors excused only headers. So a longer map was proposed and refused, which stopped its slot. The map also shares that slot with users' keys. A member that had refused one of those could not
stand in there, and the dead node that it should have stood in for could then not be replaced.

**Fix** (`paxos/acceptor.go`, `refusesGrowth`). What the cluster needs in order to change is never refused: headers and the map, on full disks and in full memory. At its brim a disk also takes users' keys in the map's slot, while that slot has less than a 64th of it.
An even share is a 16,384th.

**Tests.** `TestTheMapGrowsOnDisksAtTheirBrim` and `TestADiskAtItsBrimCanStandInForTheMapsSlot`; both failed before. The script passed even without this fix once [owners](bulk-load-wedges-full-disks.md) kept disks from reaching their brim together.

**What is left.** If users' keys make that slot larger, a member at its brim can fall behind in it, as in any other.
