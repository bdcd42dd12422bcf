# An import's collections filled each other's room

**Found by** a tester, which was a model.

**How it showed.** A prefix had 12 lists of 1.3 MB, and room for three more. `import --overwrite` failed with `OOM`, and restored none.

**Cause.** [Pages gather beside the value](overwrite-at-a-limit-ruins-a-collection.md). Up to 16 writers filled the room together, and each waited with its pages in place.

**Fix.** A writer that finds no room cancels its pages. From then on large collections take turns, and only one that is alone waits for room.

**Test.** `TestOverwritesTakeTurnsWhereTheyDoNotFitTogether` fails without the fix. The script passes, and so does its control.

**Cost.** Up to 16 collections are sent twice, and the rest go one at a time.
