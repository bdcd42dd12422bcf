# A returning disk can still fill for good

**This is open**, and no fix was tried. **Found by** a tester, which was a model.

**How it showed.** [Shedding](two-collections-wedge-a-returning-disk.md) mended only the plainest case. The disk stayed full if another node paused for 2 s during the return, in 4 runs of 4. It also did before `upgrade finish`, in 2 of 2. f835d525 has it too.

**Cause.** By reading, only `onRepair` calls `makesRoomFor`, while `onVouch` and `onFetched` begin a draft unchecked. Before the finish nothing is checked.

**Test.** `test/known/bugs/returning-disk-still-wedges.sh`.
