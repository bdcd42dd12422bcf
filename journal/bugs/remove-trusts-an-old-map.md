# `node remove` took an old map for the end of a removal

**Found by** a tester, which was a model.

**How it showed.** n1 was cut off from its peers, and n4 joined meanwhile. During `node remove n4`, the node that the command asked stalled for 2 s. The command turned to n1, and reported success while thousands of slots needed n4.

**Cause.** A removal counted as over once a status did not list the node. n1's map was from before the join.

**Fix.** The command heeds no map that is older than one it has seen, and prefers an address with a newer one. The other commands that wait look for something that is there, such as serving slots, and not for an absence.

**Test.** `TestARemovalIsNotEndedByAMapFromBeforeTheNodeJoined` failed before. The script passes: the command goes on waiting.

**Its weight.** With one replica, emptying the node on the command's word left 2,025 slots without a copy. f835d525 has it too.

## Two old maps

That fix took its first revision from the status before the call. If that map was from before the join too, a second such node still ended the wait.

An absence now counts only in a map that is no older than one which had the disks, and not as joining. If the first status lacks them, the command looks for one that has them, and otherwise fails aloud.
The call could have returned its revision instead, but then neither release's command could read the other's nodes.

The test has that case, in which the command reported success before. Its first statuses now list the node, as real ones do.

A second model staged it on real nodes. n1 was cut off with a map from before n4, and a balancer gave it all but the removal itself. Release 7 said that n4 held no slots while it held 4,096. This release failed, and said to keep the disk.
