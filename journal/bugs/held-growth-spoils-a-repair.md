# A growth that was held back spoiled a repair

**Found by** a tester, which was a model.

**How it showed.** Five replicas did not fit on six nodes, and then one died. Thousands of slots stayed at two copies, though three of each would have filled the others to 82%.

**Cause.** A held slot could be released only to all its planned members. So each repair made three copies, and the room ran out.

**Fix.** While a growth does not fit and some slot lacks a copy, slots that have yet to grow move to an interim layout, of the active nodes and the earlier number of replicas. That is stored as one more hold, so the map's format is unchanged. The script ends repaired, at 82%.

**Test.** `TestAGrowthThatIsHeldBackLeavesTheRoomToARepair`, which also ends the growth once there is room.

**Cost.** A repaired slot may move once more when the growth goes on.
