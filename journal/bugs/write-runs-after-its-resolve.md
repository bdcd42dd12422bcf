# A write ran after its id had been resolved

**Found by** a tester's checker, 14 times in two runs. The tester was a model. f835d525 did not have it.

**How it showed.** After one team's import, another's `REG.RESOLVE` gave `IDEXPIRED`. `GET` showed that the write had not run, and then the delayed write ran.

**Cause.** [An earlier fix](resolve-denies-an-imported-write.md) made a resolve go by every prefix's horizon, while the write goes by its own keys'. The resolve returned before it had closed the id.

**Fix.** It closes the id all the same, and marks that receipt as in doubt. A later resolve gets `IDEXPIRED` again. The write itself gets `NOTAPPLIED`, or `IDEXPIRED` if one of its keys was imported.

**Test.** `TestAResolveThatAnImportLeavesInDoubtStillClosesItsID` fails without the fix.
In the script the held write now gets `NOTAPPLIED`, and the key stays 0. It still exits with 1, since it also wants `NOTAPPLIED` from the resolve.
That cannot be given. A resolve names one key. It looks the same for a write that never ran, and for one that ran in the exported cluster on that key and an imported one.
