# A retry during an upgrade got `IDREUSED`

**Found by** a tester, which was a model. A user without rights to collections ran a script or a transaction under an id, at an owner of release 5. After that owner's upgrade, 37 of 120 repeats got `IDREUSED`.

**Cause.** The new node set `op.Confined`. Release 5 hashes flags that it does not know into the receipt, and later releases clear this one first. `op.Restrained`, which is not yet released, was hashed by every owner.

**Fix.** A node sends a flag only once every owner knows it. It goes by the closing of ranks, which comes before any owner allows what the flag forbids.
The hash of a command's meaning leaves both flags out, in a transaction's steps too. A repeat is also compared with the hashes that earlier releases stored, with `op.Confined` and without.

**Cost.** Until the finish, a team's own `REG.RESTORE` is not restrained, as in release 6.

**Tests.** `TestOwnersOfRelease5KnowRepeatsAndRefuseNewCommandsForGood` and `TestARepeatMatchesWhateverItsUsersRightsAndItsFirstOwnersRelease`.
