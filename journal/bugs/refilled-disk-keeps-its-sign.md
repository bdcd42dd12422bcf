# A refilled disk lost its new grants at the next start

**Found by** a tester, which was a model (row 44 of the known bugs).

**How it showed.** Two directories were moved, one at a time, while a move to a dead node was pending. After a power cut half the slots stayed down with all their members back.

**Cause.** The sign lasted until the node had caught up in every slot that the map gave it, and until then each reboot erased all grants again, the new ones too.

**Fix.** A sign has done its work once no grant from before is left on the disk. It is then moved to another byte of the run record, where it is only shown. The held position and any doubt end by the same rule, which asks no other node.

**Tests.** `TestARefilledDiskKeepsItsVoteThroughAPowerCut`, `TestASignThatIsHeededIsOnlyShown`, and the mistake "a sign that is heeded while grants are left".
