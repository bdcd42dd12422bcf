# A node whose binary was deleted cannot start anew

**Found by** a tester, which was a model (row N51). After a release's folder was deleted, a change of the machine's generation ended the node.

**Cause.** It ran its binary's path again. A replaced binary would have changed its release unasked.

**Fix.** On Linux it runs `/proc/self/exe`. The kernel then names the process `exe`, and every node starts anew once for its timers, so `pgrep regrid` would have found none. The node therefore sets its name back.

The design review also suspected that the new process could inherit a worker's single CPU. I did not reproduce that, but the first set of CPUs is now restored before the call.

**Cost.** A `taskset -p` on a running node does not outlast a new start.

**Test.** `TestANodeStartsAnewWithoutItsBinary` failed with the path. The script passes.
