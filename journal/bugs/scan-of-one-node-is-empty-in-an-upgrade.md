# A scan of one old node is empty

**This is open**, and there was no time to try a fix. **Found by** a tester, which was a model. The changelog's advice to scan one node gave 0 of 300 keys at the cluster port of a node of release 6.

**Cause.** That release [leaves the list to another node](cluster-clients-find-no-keys.md). The advice now waits until all nodes are upgraded.

**Test.** `test/known/bugs/scan-of-one-node-is-empty-in-an-upgrade.sh`.
