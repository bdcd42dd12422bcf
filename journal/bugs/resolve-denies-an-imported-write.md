# REG.RESOLVE denied a write that an import held

**Found by** a tester, which was a model.

**How it showed.** A write on two keys, of which only the second had the imported prefix. `REG.RESOLVE` at the first said `NOTAPPLIED`.

**Cause.** It went by the horizon of the one key that it names.

**Fix.** Without a receipt it goes by the latest horizon of any prefix in the slot.

**Tests.** `TestTheImportOfOneTeamLeavesAnothersIDsAlone` asks that too, and fails without the fix. The script passes.

**Cost.** After one team's import, other teams get `IDEXPIRED` from `REG.RESOLVE` for an earlier id that never ran. Their retries still run.
