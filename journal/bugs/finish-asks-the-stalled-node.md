# `upgrade finish` asks the node whose disk has stalled

**This is open**, and no fix was tried. **Found by** a tester, which was a model.

**How it showed.** If that node is the first of the addresses, each try ends after 30 s with "context deadline exceeded". With it last, the finish works.

**Cause.** A finish [does without a stalled disk](stalled-disk-stops-the-finish.md), but not without that of the node which runs it. The command takes the first upgraded node.

**Test.** `test/known/bugs/finish-asks-the-stalled-node.sh`.
