# An import of some slots needs the others

**Found by** a tester, which was a model, in [my fix](import-binds-to-a-lease-outside-its-prefix.md). No release had it.

**How it showed.** `import --slots` failed with `CLUSTERDOWN` while another slot was down.

**Cause.** It asked for the holder of every lease in the file. It now asks only in its own slots. Its first `DBSIZE`, which only saves work, now gets 5 s and not 30.

**Test.** `TestAnImportOfSomeSlotsAsksForNoLeaseOfAnother` failed before. The script passes. **Cost:** none.
