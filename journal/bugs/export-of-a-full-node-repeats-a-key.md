# An export of a full node repeated a key

**Found by** a tester, which was a model.

**How it showed.** Two busy values of 450 KB had names of one position. The export exited with 0 and had one of them 149 times, so import refused it. No release has this.

**Cause.** [A view that is short of room](busy-slot-on-a-full-node-is-never-exported.md) gives keys early, and then forgets them. The second dump did not fit into the page, so that key was kept for `REG.DUMP`, and later pages listed it again.

**Fix.** The view notes such keys, and no later page lists them.

**Test.** `TestAViewOnAFullNodeListsLargeKeysOfOnePositionOnce` failed before.

**Cost.** A second copy of each such name, which counts toward the view's room.
