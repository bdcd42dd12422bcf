# Versions repeated after a second import

**Found by** a tester, which was a model.

**How it showed.** An import, a `recover` from a minority, and another import within 8.7 minutes. A key then counted through versions that it had had with other values.

**Cause.** A present key jumped to its slot's floor only if that was 2^31 higher. The second floor was nearer.

**Fix.** Once a slot's floor is as high as only an import makes it, every change goes above the floor.

**Weighed, and not built.** A second floor in the slot's header, which only imports raise, would keep versions from skipping. But they are allowed to, and it would change the header's format.

**Tests.** `TestVersionsPassTheFloorOfASecondImport` fails with the old rule. The script passes.

**Cost.** In a cluster that has had an import, a key's version also skips when a busier key of its slot has been deleted.
