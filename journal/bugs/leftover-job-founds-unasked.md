# An interrupted install's job founds the next one's nodes

**Found by** a tester, which was a model (row N67). After an interrupted install and an uninstall, an install with `found=false` got an empty cluster all the same.

**Cause.** The founding job is a hook, so that no rollback brings it back. But Helm deletes no hook at an uninstall, and the job waits for up to 15 minutes.

**Fix.** An install or upgrade that does not found, and finds that job, replaces it with one of no pods before it makes any node.

**Cost.** An upgrade straight after an interrupted install ends the founding too, so the operator runs `init`. The installer needs the right to read jobs.

**Test.** `test/containers/leftover.sh` failed before. The script passes.
