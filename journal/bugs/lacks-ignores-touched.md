# A copy that was also changed passed for one that had only been moved

**A lead**, by a tester's reading (a model): `Lacks` ignored the doubt `Touched` beside the sign `Copied`, so plain `resume` took such a file.

**No bug.** Every copy has a late change time, so the doubt said nothing there. Plain `resume` takes copies on purpose, lists their slots, and says that they lack any write made after the copies. `Touched` [is gone](restored-in-place-everywhere.md).
