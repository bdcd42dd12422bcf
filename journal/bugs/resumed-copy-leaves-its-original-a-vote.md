# A copy that went on by `resume` left its original a vote

**Found by** a tester, which was a model.

**How it showed.** Three replicas, n3 down. n1 moves by `cp -a` on its machine, and `resume` lets it go on with n2. After a write and a power cut, n1 starts on the original beside n3. A second `resume` served the old value, for good.

**Cause.** [A copy for which the marker vouches](copy-on-the-same-machine-runs-as-its-original.md) kept its grants, and so counted in the bare majority that named it. Supersession needs a majority without it. The original and n3 were a majority that had never heard of the copy.

**Fix.** Such a copy is in doubt until each slot has trusted it. Plain `resume` and `--automatic` do not count it, so every takeover that names it has a majority beside it, or has heard from every member that is left.

A sign would have done too, but it erases the grants, so a cluster of one replica would need an operator after a move.

**Cost.** A bare majority with such a copy needs `--accept-data-loss`, though the copy lacks nothing. That includes a data file that its node put back after a deletion.

**What no rule can mend.** A clone below the file system shows nothing. If a bare majority goes on with it, its original is the same, bit for bit, as a volume that was reverted to a snapshot, and `resume` asks for the word that there is none.

**Tests.** `TestACopyHasNoPartInABareMajority`, strict and with `on`, and its planted mistake. The search's world "a doubt" has the rule for doubts. The tester's script is refused at the first `resume`.
