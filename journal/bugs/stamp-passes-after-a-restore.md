# A stamp from before a restore let a transaction run

**Found by** a tester, which was a model.

**How it showed.** A key was exported, changed and stamped. In the restored cluster, `EXEC` ran under that stamp, on the exported value.

**Cause.** A guard accepted any version up to its stamp, and a restored version can be lower than one that was seen.

**Fix.** A present key must have exactly the stamp. An absent one had the same fault, both before its slot's floor rose and, if it had a record, after. So no stamp above the present one passes, and in a slot that has had an import only an equal one.

**Tests.** `TestAStampFromALostHistoryGuardsNothing` fails with the old comparison. The script passes.

**Cost.** After an import, the guard of a key that was just deleted can fail when other keys of its slot are removed, as that of a long absent key always could.
