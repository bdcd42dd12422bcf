# An export left out a half-restored collection

**Found by** a tester, and by a review of the design. Both were models.

**How it showed.** A backup during `import --overwrite` of a list of 24 MB succeeded without the list. After an interrupted import, so did every later one.

**Cause.** The exporter was told that the collection was being imported, asked for its first page, and took the nil for an absent key.

**Fix.** That error fails the export, which names the key. A first page that is nil has the slot read again. A key that a view lists and does not give fails the export too, and so does one whose head cannot be read, which a scan had taken for ended.

**Tests.** `TestAHalfRestoredCollectionIsNotTakenForAbsent`. `TestAnExportFromRelease6LacksNothingThatLasted` has a stub that release 6 stored, on a node of either release. The script passes.

**Cost.** Such a stub stops every backup that covers it, until it is imported again or deleted.
