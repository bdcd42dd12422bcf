# A large trim deposed one owner after another

**Found by** testers, which were models.

**How it showed.** `ZREMRANGEBYRANK k 0 -1001` on 1.25 million members, or `LREM` on 7.2 million, kept its owner in one step until it was taken for dead.
At full memory a smaller trim did so, and left the set unreadable (`trim-at-full-memory-locks-a-sorted-set`). In a script, a trim held others for 80 ms and was then undone (`script-holds-others-far-beyond-its-steps`).

**Cause.** Only rewritten bytes were bounded, and a script was charged after each command.

**Fix.** `collection/effort.go` refuses by counts, before the work. A trim that keeps the smaller part goes through that alone, and builds a sorted set anew from it. In a script the bound is its budget.

**Wrong guess.** To rebuild only the index and cut the rest out. The script passed once, with four takeovers, and then failed with 29. To clear the set first gave none. `LREM` of 2 million also deposed its owner, so it has the same bound as a sorted set.

**Tests.** `TestATrimOfALargeSortedSetRemovesFewOrKeepsFew`, `TestNoCommandGoesThroughAllOfTheLongestList` and `TestAStepThatCannotFitItsBudgetIsRefusedBeforeItBegins`. The three scripts pass.
In one run each, other keys waited 0.20 s for that trim, 0.06 s for `DEL`, and 0.02 s for `LTRIM` of the list to 1,000. A trim of 10,000 at full memory worked.

**Cost.** Some commands that worked are refused: from over 4 MiB, a trim or a pop of a sorted set must remove or keep at most 10,000, and `LREM` remove at most as many.

**Not done.** Hashes and sets were not timed. A member that is deposed for another reason, at full memory, still needs room for a second copy of the set.
