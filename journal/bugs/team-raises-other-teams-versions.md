# A team raised other teams' versions for good

**Found by** a tester, which was a model.

**How it showed.** A user with one prefix restored a key at 1.5 × 2^52, and deleted it. Other keys of the slot jumped there, and their backup needed `--after`.

**Cause.** A deleted key's version becomes the slot's floor, whoever set it.

**Fix.** The restore of a user who may not write every key is marked if it asks for over 2^30. The owner then refuses a version above those of the operation's keys and the floor. No repetition gets further.

**Weighed, and not built.** A limit relative to the floor could be climbed step by step. A mark on a team's scripts would change their bytes, so that an owner of release 6 would take a retry for another command.

**Tests.** `TestATeamCannotRaiseOthersVersions` and `TestAScriptCannotRaiseOtherKeysVersions` each failed before their half of the fix. The script passes.

**Cost.** An owner does not know a script's user, so the limit holds in all scripts. Release 6's import, which uses one, falls back on ids; one run showed that. A team that moves a dumped key of an imported cluster to another slot may have to give a lower version.
