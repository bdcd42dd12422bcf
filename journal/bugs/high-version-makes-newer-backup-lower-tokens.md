# With one very high version, the newer backup still lowered tokens

Found by a tester (a model) in the last fix of [the second restore](second-restore-repeats-tokens.md), with `high-version-makes-newer-backup-lower-tokens`.

**How it showed.** One key had a version in Unix microseconds, and two exports held it. The older was imported, and then the newer. Tokens fell by 52 million.

**Cause.** For a file above the clock's line, the floor was its highest version plus its *age*. That was the first fix of that bug, left behind in one branch.

**Fix.** Such a floor is the highest version plus the line itself, so it rises with both and the file's date does not count.

**Test.** A new case of `TestALaterImportSetsAHigherFloor` failed before. The script then passed.

**Cost.** Each generation of restores of such a cluster adds the whole line, 1.3e14 for each year since 2027, and never more than half of the versions that are left. Where that cap binds, two imports of one file get the same floor.

**Replaced.** This left [two holes](high-versions-still-lower-tokens.md), and the lead is gone.
