# A prefix meant less to a backup than to rights and limits

**Found by** a review of the design, by a model. There was no script.

**How it showed.** `export --prefix` left out the waiting lines of the prefix's leases, and `import --prefix` did not take them from a whole backup.

**Cause.** Rights and limits count a line with its lease. Backups went by the key's own start.

**Fix.** Both use `lines.Under`, the export by `SCAN ... PREFIX`. Owners list such lines only from `upgrade finish` on, since release 6 would refuse the file.

**Test.** `TestAnExportOfAPrefixHasTheLinesOfItsLeases`.

**Cost.** None.
