# A prefix's backup loses its bound keys

**Found by** a tester, which was a model, in [my fix](import-binds-to-a-lease-outside-its-prefix.md). No release had it.

**How it showed.** A key was bound to a lease of another prefix. The import of its prefix's export left it out, even in the same cluster with the lease still held. I had called that a cost.

**Fix.** Such an export asks for the lease, and writes its holder beside the key. The import compares that.

**Cost.** One request for each such lease. The export of a prefix has format 5, which release 6 does not read. A whole one stays at 4. A key in an earlier export of a prefix is still left out, as is one whose lease the exporting user may not read.

**Test.** `TestAKeyIsNotBoundToAnothersLeaseOutsideItsPrefix` failed before, with this case added. The script passes. `TestLaterFormatIsNamed` now takes 6 for a later format.
