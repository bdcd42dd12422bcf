# `chmod` or `chown` took sound disks for old ones

**Found by** a tester, which was a model (row 44 of the known bugs).

**How it showed.** A boot script's `chown -R` left three intact nodes without an owner.

**Cause.** Any late change time was a sign, and a sign erases grants.

**Fix.** Only a late *write* is a sign. Any other late change is a [doubt](overwritten-data-file-hides.md), with which all members go on.

**Tests.** `TestFilesWhoseModeWasChangedServeAfterAPowerCut`, `TestALateChangeThatMayBeHarmlessLeavesADoubtUntilItIsHeeded`.
