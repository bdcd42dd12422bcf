# Two imports spoiled a collection, and exited with 0

**Found by** a tester, which was a model.

**How it showed.** One import stalled within a large list, and a second was killed there. The first then "kept" an unusable list, or finished one with the head of the other backup.

**Cause.** Only the count of members tied a page to those before it, and the import took any refused page for a key that exists.

**Fix.** The [pages that gather beside the value](overwrite-at-a-limit-ruins-a-collection.md) have a random series number. A first page displaces any other series, whose next page gets an error. The import then begins that key again, three times in all. It writes one large collection of a slot at a time, since a Redis may list a key twice.

**Tests.** `TestARestoreInPagesReplacesAllOrNothing` fails if the series is not compared. The script passes in both modes, but it counts pages by the key's version, which they no longer change. So it does not stop the imports in between any more. `TestAnImportThatIsCutShortOrDisturbedSpoilsNoCollection` does.

**Cost.** A page without a series is refused, since nothing could tie it to its sender. So release 6's `regrid import` cannot write a collection of over 1 MiB to this release.
