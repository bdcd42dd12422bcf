# `upgrade finish` asks the node whose disk has stalled

**Found by** a tester, which was a model.

**How it showed.** If that node was the first of the addresses, each try ended after 30 s with "context deadline exceeded". With it last, the finish worked.

**Cause.** A finish [does without a stalled disk](stalled-disk-stops-the-finish.md), but not without that of the node which runs it. The command took the first upgraded node.

**Fix.** A status says whether its own node's disk has stalled. The finish, removals, settings and `recover` all prefer another. **Cost:** one more status in that case.

**Test.** `TestAChangeGoesToANodeWhoseDiskWorks` failed before. The script, with a frozen ext4, passes.
