# An upgraded node never catches up under an owner of release 6

**Found by** a tester, which was a model, in [the fix for returning disks](returning-disk-still-wedges.md). **A part is open.**

**How it showed.** A third of a hash of 24 MB changed while a node was stopped for its upgrade. With a disk of 220 MiB it stayed behind for good, and the upgrade stopped there. Release 6 caught up in 3 s.

**Cause.** That fix forks a draft on disk only with a wide margin, and otherwise sheds. But shedding needs word of what is chosen, which release 6 never gives. So the member declined in every round.

**Fix.** Before the finish, a member without that word forks whatever fits below its brim.

**Test.** `TestAMemberThatIsNotToldWhatIsChosenForksUpToItsBrim` failed before. The script passes with 220, 170 and 145 MiB, and the earlier fix's script still does in its upgrade mode, twice.

**What is left.** With 120 MiB the member stays behind. Release 6 fills its disk there. `test/known/bugs/tight-disk-stays-behind-under-release-6.sh` shows that.

**Since then.** The rest needed a cluster that ran below version 7, and its script went [with those](../speaking-only-to-7.md).
