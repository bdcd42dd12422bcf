# A reboot beside two hung disks stopped every slot, and status said to do nothing

**Found by** a tester, which was a model. No answer was wrong.

**Cause.** Only a member without a link counted as [absent](../absences.md), so no note was made. And status took the two for members that could promise, though `regrid resume` already left them out.

**Fix.** A member whose disk hangs is away, and is back once that ends. The dry run behind status leaves it out by the same rule as `resume`, so a reboot in the first 30 s gets that advice.

**Tests.** `TestAMemberMayRebootBesideDisksThatHaveLongHung` failed before. `TestStatusAdvisesAResumeBesideHungDisks` has the advice.
