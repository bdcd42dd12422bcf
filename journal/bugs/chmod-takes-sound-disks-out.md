# `chmod` or `chown` took sound disks for old ones

**Found by** a tester, which was a model (row 44 of the known bugs).

**How it showed.** A boot script's `chown -R` left three intact nodes without an owner.

**Cause.** Any late change time was a sign, and a sign erases grants.

**First fix, undone.** Only a late *write* was a sign, and any other late change a [doubt](overwritten-data-file-hides.md). That let `cp -a` through, in four ways.

**Fix.** A clean stop leaves [proof that the file is the latest](restored-in-place-everywhere.md). After a crash, `chown -R` cannot be told from a restore, and stays a sign.

**Tests.** `TestFilesWhoseModeWasChangedServeAfterAPowerCut`, `TestOnlyTheLastCleanStopExcusesAChange`.
