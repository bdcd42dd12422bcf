# `resume` is blocked by an emptied directory

Row 63 of the known bugs, seen once in a fault run. **Reproduced; it is a right refusal.**

**How it shows.** After a power cut, two of three directories are moved and the third is emptied. `resume` frees nothing, and status says to start n3 with its disk, or to run `regrid node remove n3 --lost`. After that, `resume` served the value.

**Why it must be so.** Copies count only once every node has answered, as the silent one may have later writes. An emptied directory starts as a new node, and looks just like a volume that is not mounted yet.
[Taking the newcomer for proof](stopped-newcomer-replaces-a-sound-disk.md) that the old disk is gone cost sound disks their places. Only the operator can know.

**Test.** `TestTheCommandThatIsAdvisedFreesTheSlot` checks the advice in every mix of such states.
