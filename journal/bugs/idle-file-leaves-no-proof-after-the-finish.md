# After `upgrade finish`, an idle file's clean stop left no proof

**Found by** a tester, which was a model, by reading. I reproduced it in the store.

**How it showed.** No commit follows the finish. After a clean stop, a `chmod` and a reboot, the sound file counted as changed, and lost its vote.

**Cause.** Only a commit raised the file's label, and only a file with the new label gets the proof, since earlier releases would not delete it.

**Fix.** A clean stop raises the label first, if the upgrade is finished. **Cost.** One more sync, once.

**What it broke.** It also relabelled a file of format 1 or 2 whose node had reached no majority, which `TestANodeThatIsUpgradedAloneLeavesItsFileAlone` caught in CI. Those are left alone.

**Test.** `TestACleanStopLeavesProofThoughNoCommitFollowedTheUpgrade`, from formats 3 and 4.
